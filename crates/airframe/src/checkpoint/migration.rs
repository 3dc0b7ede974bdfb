//! Decodes the checkpoints of earlier releases: versions 1, 3 and 6.
//!
//! Their devices had no `memory_id`, so they keep their outcomes and deny no command.

use std::collections::BTreeMap;

use anyhow::bail;
use gerrow_device_store::{Snapshot, Version};
use gerrow_devices::{DeviceMemory, OutcomeKind, StoredOutcome};
use gerrow_law::physics::{EffectLog, EffectTotal, ModelState, PhysicsModel};
use gerrow_law::surface::{SurfaceMemory, UnversionedSurfaceMemory};
use gerrow_law::{ChainRecordId, Digest, Frame, Sequence};
use gerrow_physics::StoredPhysics;
use gerrow_physics::freighter::{CUT_FUEL_VALVE, Freighter, RELEASE_CARGO, RESTART_ENGINE};
use gerrow_record::{Process, ProcessSet};
use serde::Deserialize;

use super::{Checkpoint, CheckpointOwner, FORMAT_VERSION, Session};

#[derive(Clone, Copy, Deserialize)]
struct Levels {
    _effect_count: u64,
    release_count: u64,
    valve: Valve,
}

#[derive(Clone, Copy, Deserialize)]
enum Valve {
    Open,
    Cut,
}

#[derive(Clone, Copy, Deserialize)]
struct Execution {
    sequence: Sequence,
    bound_frame: Frame,
    delay_frames: u8,
    result: ExecutionResult,
}

#[derive(Clone, Copy, Deserialize)]
enum ExecutionResult {
    SucceededOnAnyDevice,
    FailedOnAnyDevice,
    Succeeded(Process),
    Failed(Process),
    Unknown(Process),
    /// `delay_frames` is a lower bound.
    SucceededLater(Process),
}

type Boots = Vec<([u8; 8], Sequence)>;
/// `executed_through` and `evicted_through`, and then the actuator's boots.
type DeviceV1 = (Sequence, Sequence, Boots);
/// The same, with the mark and its proof before the boots.
type DeviceV3 = (Sequence, Sequence, Option<ChainRecordId>, bool, Boots);
type DeviceV6 = (DeviceV3, Option<Sequence>, Option<[u8; 8]>, Vec<(Sequence, Option<Sequence>)>);

/// The fields with which every version starts.
#[derive(Deserialize)]
struct CommonFields<Device> {
    session: u32,
    step: u64,
    is_final: bool,
    model: (Freighter, Levels),
    device_revision: u64,
    levels: Levels,
    /// While the last execution is unconfirmed: the levels before it.
    levels_before: Option<Levels>,
    executions: Vec<Execution>,
    devices: BTreeMap<Process, Device>,
    _unsent_step: Option<u64>,
}

pub(super) fn migrate_page(version: u8, bytes: &[u8]) -> anyhow::Result<(Option<CheckpointOwner>, Snapshot)> {
    let (owner, (version, checkpoint)) = match version {
        1 => {
            let convert_device = |&(executed_through, evicted_through, _): &DeviceV1| {
                // The mark of a command that is older than the chains has no digest.
                let mark = ChainRecordId { sequence: executed_through, digest: Digest::GENESIS };
                (executed_through, evicted_through, Some(mark).filter(|mark| mark.sequence.0 > 0))
            };
            (None, postcard::from_bytes::<CommonFields<_>>(bytes)?.convert_fields(None, convert_device))
        }
        3 => {
            let (fields, surface): (CommonFields<DeviceV3>, _) = postcard::from_bytes(bytes)?;
            (None, fields.convert_fields(surface, |device| (device.0, device.1, device.2)))
        }
        6 => {
            let (owner, fields, surface, _, version, is_provisional): (_, CommonFields<DeviceV6>, _, ProcessSet, _, _) =
                postcard::from_bytes(bytes)?;
            let (_, mut checkpoint) = fields.convert_fields(surface, |(device, ..)| (device.0, device.1, device.2));
            if is_provisional {
                checkpoint.session = Session::Provisional(fields.session);
            }
            (Some(owner), (version, checkpoint))
        }
        _ => bail!("its format version is {version}; expected 1, 3, 6 or {FORMAT_VERSION}"),
    };
    Ok((owner, Snapshot { version, is_tentative: false, bytes: checkpoint.encode() }))
}

impl<Device> CommonFields<Device> {
    /// `convert_device` returns `executed_through`, `evicted_through` and the mark. The version orders the checkpoints that
    /// had none, below all that have one.
    fn convert_fields(
        &self,
        surface: Option<UnversionedSurfaceMemory>,
        convert_device: impl Fn(&Device) -> (Sequence, Sequence, Option<ChainRecordId>),
    ) -> (Version, Checkpoint) {
        let convert_memory = |(&actuator, device)| {
            let (settled_through, evicted_through, high_water_mark) = convert_device(device);
            let outcomes = self.list_outcomes(actuator, settled_through);
            (actuator, DeviceMemory { settled_through, evicted_through, high_water_mark, outcomes, ..<_>::default() })
        };
        let memories: BTreeMap<_, _> = self.devices.iter().map(convert_memory).collect();
        let effects = convert_levels(self.levels_before.unwrap_or(self.levels), &memories);
        let devices = memories.into_iter().map(|(actuator, memory)| (actuator.get_name().to_owned(), memory)).collect();
        let model = self.model.0.encode_state().map(|bytes| (Freighter::NAME.to_owned(), bytes));
        let surface = surface.map(SurfaceMemory::from);
        let revision = self.device_revision + surface.as_ref().map_or(0, |surface| surface.revision);
        let number = revision << 40 | self.step.min((1 << 39) - 1) << 1 | u64::from(self.is_final);
        let checkpoint = Checkpoint {
            session: Session::Confirmed(self.session),
            is_final: self.is_final,
            wall_clock_offset_us: 0,
            surface,
            physics: StoredPhysics::new(self.step, model, effects, devices),
        };
        (Version { number, ..<_>::default() }, checkpoint)
    }

    /// An execution that names no device goes to each that can have had it.
    fn list_outcomes(&self, actuator: Process, executed_through: Sequence) -> Vec<StoredOutcome> {
        let convert_execution = |(index, execution): (usize, &Execution)| {
            let Execution { sequence, bound_frame, delay_frames, result } = *execution;
            let (owner, kind) = match result {
                ExecutionResult::SucceededOnAnyDevice => (actuator, OutcomeKind::Applied { delay_frames }),
                ExecutionResult::FailedOnAnyDevice => (actuator, OutcomeKind::Failed),
                ExecutionResult::Succeeded(owner) | ExecutionResult::SucceededLater(owner) => {
                    (owner, OutcomeKind::Applied { delay_frames })
                }
                ExecutionResult::Failed(owner) => (owner, OutcomeKind::Failed),
                ExecutionResult::Unknown(owner) => (owner, OutcomeKind::Unknown),
            };
            let is_unconfirmed = self.levels_before.is_some() && index + 1 == self.executions.len();
            let kind = if is_unconfirmed { OutcomeKind::Unknown } else { kind };
            (owner == actuator && sequence <= executed_through).then_some(StoredOutcome { sequence, bound_frame, kind })
        };
        let mut outcomes: Vec<_> = self.executions.iter().enumerate().filter_map(convert_execution).collect();
        outcomes.sort_by_key(|outcome| outcome.sequence);
        outcomes
    }
}

/// The levels have no count of the valve's effects, so the log gets only the last.
fn convert_levels(levels: Levels, memories: &BTreeMap<Process, DeviceMemory>) -> EffectLog {
    let find_last_applied = |actuator: Process| {
        let is_applied = |outcome: &&StoredOutcome| matches!(outcome.kind, OutcomeKind::Applied { .. });
        let find_sequence = |memory: &DeviceMemory| {
            memory.outcomes.iter().rfind(is_applied).map_or(memory.evicted_through, |outcome| outcome.sequence)
        };
        memories.get(&actuator).map(find_sequence).unwrap_or_default()
    };
    let mut effects = EffectLog::default();
    if levels.release_count > 0 {
        let last_release = EffectTotal::from_execution(RELEASE_CARGO, find_last_applied(Process::CARGO));
        effects.merge_total(&EffectTotal { count: levels.release_count, ..last_release });
    }
    match (levels.valve, find_last_applied(Process::FUEL).max(find_last_applied(Process::ENGINE))) {
        (Valve::Cut, sequence) => _ = effects.merge_total(&EffectTotal::from_execution(CUT_FUEL_VALVE, sequence)),
        (Valve::Open, Sequence(0)) => {}
        (Valve::Open, sequence) => _ = effects.merge_total(&EffectTotal::from_execution(RESTART_ENGINE, sequence)),
    }
    effects
}
