//! The start and the end of this replica's leadership, and the calls of its core.
//!
//! P2: within an epoch, each leader has all that its predecessors committed. Each start of a single gateway, and each new
//! epoch, may follow the loss of a disk.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use gerrow_api::{Alert, ApiError};
use gerrow_gateway_core::events::AlertLatch;
use gerrow_gateway_core::leader::{Context, Leader, LeaderConfig, Output, Requester, UplinkNode};
use gerrow_gateway_core::put_element;
use gerrow_gateway_core::refresh::RefreshSchedule;
use gerrow_gateway_core::reporter::EventReporter;
use gerrow_journal::inbox::{ReplySender, Withdrawal};
use gerrow_journal::replication::get_epoch;
use gerrow_journal::{JournalReader, JournalView};
use gerrow_law::LawDescription;
use gerrow_protocol::config::{BootId, NodeConfig};
use gerrow_record::Process;
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::{print_warning, watchdog};
use gerrow_uplink::{JournalIdentity, JournalSummary, Uplink};

use super::journal::LocalJournal;
use super::{Driver, read_time};

const MAX_SUMMARY_READERS: usize = 16;
const MIN_READER_AIRCRAFT: usize = 256;

pub struct Caller {
    pub reply: ReplySender,
    pub withdrawal: Withdrawal,
}

impl Requester for Caller {
    fn has_withdrawn(&self) -> bool {
        self.reply.is_closed() || self.withdrawal.is_set()
    }
}

pub struct Leadership<N> {
    pub term: u64,
    identity: JournalIdentity,
    pub leader: Leader<Caller>,
    pub nodes: Vec<N>,
    pub reporter: EventReporter,
    pub refresh: RefreshSchedule,
    /// The aircraft of which a process has announced its stop since their last refresh.
    pub stopped_indexes: BTreeSet<usize>,
    /// The earliest time of their next refresh.
    pub stop_refresh_ns: i64,
    /// Of the last change whose client events are in the flight record.
    pub recorded_event_id: u64,
}

impl<N> Leadership<N> {
    pub fn get_deadline_ns(&self) -> i64 {
        let stop_refresh_ns = if self.stopped_indexes.is_empty() { i64::MAX } else { self.stop_refresh_ns };
        self.leader.get_deadline_ns().min(self.refresh.get_deadline_ns()).min(stop_refresh_ns)
    }
}

/// Returns what the journal holds for each of `aircraft`. That takes about 25 queries for each, so a large fleet's are read on
/// several connections. They see the same rows, since only an aircraft's own state machine changes those.
fn read_summaries(
    view: &JournalView,
    data_directory: &Path,
    aircraft: &[u32],
    report_progress: impl Fn(),
) -> Result<Vec<(JournalSummary, Option<Alert>)>> {
    let read_aircraft = |view: &JournalView, &number: &u32| Ok((view.read_summary(number)?, view.find_alert(number)?));
    let reader_count = std::thread::available_parallelism()?.get().min(MAX_SUMMARY_READERS);
    let share = aircraft.len().div_ceil(reader_count).max(MIN_READER_AIRCRAFT);
    std::thread::scope(|scope| {
        let start_reader = |numbers: &[u32]| {
            let numbers = numbers.to_vec();
            std::thread::Builder::new().name("summaries".into()).spawn_scoped(scope, move || {
                let reader = JournalReader::open_journal(data_directory)?;
                let view = reader.begin_read()?;
                numbers.iter().map(|number| read_aircraft(&view, number)).collect::<Result<Vec<_>>>()
            })
        };
        let readers = aircraft.chunks(share).skip(1).map(start_reader).collect::<Result<Vec<_>, _>>()?;
        let own_numbers = aircraft.iter().take(share).inspect(|_| report_progress());
        let mut summaries = own_numbers.map(|number| read_aircraft(view, number)).collect::<Result<Vec<_>>>()?;
        for reader in readers {
            summaries.extend(reader.join().expect("a read does not panic")?);
            report_progress();
        }
        Ok(summaries)
    })
}

impl<N: UplinkNode> Driver<'_, N> {
    /// The requests that waited are dropped, upon which their callers repeat them at the next leader.
    pub(super) fn change_leadership(&mut self, term: Option<u64>) -> Result<()> {
        self.leadership = None;
        let Some(term) = term else { return Ok(()) };
        self.leadership = Some(self.begin_leadership(term)?);
        self.ground_links.restart_connections();
        self.statuses.start_handover(read_monotonic_ns());
        if self.gateway.get_group().is_replicated() {
            print_warning!("gateway: this replica is now the leader");
        }
        Ok(())
    }

    fn begin_leadership(&mut self, term: u64) -> Result<Leadership<N>> {
        let group = self.gateway.get_group();
        self.gateway.refresh_roster(&self.reader)?;
        self.followed_roster = Default::default();
        let view = self.reader.begin_read()?;
        let (identity, identity_edit) = view.plan_identity(get_epoch(term), group.is_journal_witnessed())?;
        let LawDescription { envelope, initial_settings, .. } = *self.gateway.get_law();
        let config = LeaderConfig {
            random_seed: getrandom::u64().expect("the kernel provides random numbers"),
            journal_id: identity.journal_id,
            epoch_start_ns: read_monotonic_ns() - group.get_epoch_age().as_nanos() as i64,
            envelope,
            initial_settings,
        };
        let mut leadership = Leadership {
            term,
            identity,
            leader: Leader::new(config, identity_edit),
            refresh: RefreshSchedule::new(self.links.len(), read_monotonic_ns()),
            nodes: Vec::with_capacity(self.links.len()),
            reporter: EventReporter::load_state(|key| view.find_value(key))?,
            stopped_indexes: BTreeSet::new(),
            stop_refresh_ns: 0,
            recorded_event_id: view.get_last_event_id()?,
        };
        leadership.leader.set_write_failure(self.write_failure.clone());
        // The last leader may have died between a commit and its events. A client may see a state twice, too.
        for command in view.list_unrecorded_changes()? {
            if self.indexes.contains_key(&command.aircraft) {
                self.recorder.record_client_events(&command, 0);
            }
        }
        drop(view);
        self.load_aircraft(&mut leadership, (0..self.links.len()).collect())?;
        Ok(leadership)
    }

    /// Creates the state machines with `indexes` from the journal, and releases those whose aircraft are not served.
    pub(super) fn load_aircraft(&mut self, leadership: &mut Leadership<N>, indexes: Vec<usize>) -> Result<()> {
        let Leadership { leader, nodes, reporter, identity, refresh, .. } = leadership;
        let LawDescription { envelope, initial_settings, .. } = *self.gateway.get_law();
        let (view, report_progress) = (self.reader.begin_read()?, || watchdog::begin_work(read_monotonic_ns()));
        let mut open_commands = view.read_open_commands(report_progress)?;
        let numbers = Vec::from_iter(indexes.iter().map(|&index| self.links[index].node.keys.get_aircraft()));
        let summaries = read_summaries(&view, self.gateway.get_data_directory(), &numbers, report_progress)?;
        for ((index, aircraft), (summary, alert)) in indexes.into_iter().zip(numbers).zip(summaries) {
            report_progress();
            let (link, now) = (&self.links[index], read_time());
            let summary = JournalSummary {
                open: link.is_served.then(|| open_commands.remove(&aircraft)).flatten().unwrap_or_default(),
                identity: *identity,
                envelope: Some((envelope, initial_settings)),
                now_unix_ms: now.get_unix_ms(),
                ..summary
            };
            if index < nodes.len() {
                leader.release_aircraft(index);
            }
            leader.add_aircraft(index, aircraft, &summary, AlertLatch::new(aircraft, alert));
            reporter.add_aircraft(index, (aircraft, link.node.keys.get_topology()), |key| view.find_value(key))?;
            let boot = BootId(getrandom::u64().map_err(anyhow::Error::msg)?.to_le_bytes());
            let uplink = Uplink::new(NodeConfig { boot, ..link.node.clone() }, summary, now.monotonic_ns);
            put_element(nodes, index, (self.wrap_uplink)(aircraft, uplink));
            leader
                .observe_gaps(&Context { now, nodes, journal: &LocalJournal::new(&self.reader, self.gateway) }, index);
            if !link.is_served {
                leader.release_aircraft(index);
            }
        }
        refresh.set_aircraft_count(nodes.len());
        let refusals = self.gateway.list_refusals();
        for (aircraft, records) in open_commands {
            // This machine's supervisor may be about to deliver the link, or another gateway settles them.
            let is_expected = matches!(refusals.get(&aircraft), Some(ApiError::Unavailable(_)));
            if self.find_index(aircraft).is_none() && !is_expected {
                records.into_iter().for_each(|record| leader.abandon_command(read_time(), aircraft, record));
            }
        }
        Ok(())
    }

    /// Runs `call` if this replica leads, and performs its outputs.
    pub(super) fn call_leader(&mut self, call: impl FnOnce(&mut Leader<Caller>, &mut Context<N>)) {
        let Some(Leadership { leader, nodes, .. }) = &mut self.leadership else { return };
        let now = read_time();
        call(leader, &mut Context { now, nodes, journal: &LocalJournal::new(&self.reader, self.gateway) });
        self.perform_outputs(now.monotonic_ns);
    }

    /// `now_ns` is the time of the call that caused them.
    pub(super) fn perform_outputs(&mut self, now_ns: i64) {
        while let Some(output) = self.leadership.as_mut().and_then(|leadership| leadership.leader.pop_output()) {
            match output {
                Output::Send(datagram) => self.ground_links.queue_datagram(datagram),
                Output::Record { aircraft, event } => {
                    self.recorder.record_event(aircraft, Process::GATEWAY, now_ns, event)
                }
                Output::Reply(caller, result) => _ = caller.reply.send(result),
            }
        }
    }
}
