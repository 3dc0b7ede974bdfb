//! The samples that a channel and its peers hold for one frame.

use gerrow_law::{Samples, SensorFlags, Values};
use gerrow_record::{Frame, Process};

use crate::keys::KeyRing;
use crate::message::Sample;
use crate::redundancy::REDUNDANT_FRAMES;

/// Longer than a queue in the network lasts.
const LATE_SENSOR_FRAMES: u64 = 25;

/// Long after the safe state has begun, and after the first hint to a late sensor.
const SILENT_SENSOR_FRAMES: u64 = 50;

/// In a conflict each peer reports in every frame, and loss doesn't hide this many reports in a row.
const SILENT_PEER_FRAMES: u64 = 4;

/// A set of sensors: bit N stands for `sensor:N`.
pub type SensorMask = u8;

pub fn create_mask(contains: impl Fn(usize) -> bool) -> SensorMask {
    (0..3).map(|sensor| u8::from(contains(sensor)) << sensor).sum()
}

pub fn iter_sensors(mask: SensorMask) -> impl Iterator<Item = Process> {
    (0..3).filter(move |sensor| mask & (1 << sensor) != 0).map(|sensor| Process::SENSORS[sensor])
}

#[derive(Clone, Debug, Default)]
enum SensorEvidence {
    #[default]
    Absent,
    /// Each record of this boot, from `first_frame` on, has had this sample. An earlier boot may have seen it flagged.
    /// `is_compared` says that a record has used it beside another.
    Constant {
        sample: Box<Values>,
        first_frame: Frame,
        is_compared: bool,
    },
    Flagged(Box<Values>),
    /// Its sample has changed, or a second sensor's has been constant too.
    Trusted,
}

/// The samples that sensor selection has flagged as frozen. A reset starts the selection anew, and would use them.
#[derive(Clone, Debug, Default)]
pub struct FrozenSamples([SensorEvidence; 3]);

impl FrozenSamples {
    /// Returns whether a record uses only samples that an earlier record has flagged, or may have flagged.
    pub fn observe_record(&mut self, (frame, is_reset): (Frame, bool), flags: SensorFlags, samples: &Samples) -> bool {
        use SensorEvidence::{Absent, Constant, Flagged, Trusted};
        let SensorFlags { used, frozen, disagreeing, invalid } = flags;
        let is_shared = used.count_ones() > 1;
        let repeated = used
            & create_mask(|sensor| {
                matches!(&self.0[sensor], Constant { sample, first_frame, .. }
                if *first_frame < frame && samples[sensor].as_ref() == Some(sample))
            });
        for (sensor, (evidence, values)) in self.0.iter_mut().zip(samples).enumerate() {
            let Some(values) = values.as_ref().filter(|_| (used | frozen) & 1 << sensor != 0) else { continue };
            *evidence = match evidence {
                Flagged(sample) if **sample == *values => continue,
                _ if frozen & 1 << sensor != 0 => Flagged(values.clone().into()),
                Constant { sample, is_compared, .. } if **sample == *values && repeated.count_ones() < 2 => {
                    *is_compared |= is_shared;
                    continue;
                }
                Absent => Constant { sample: values.clone().into(), first_frame: frame, is_compared: is_shared },
                _ => Trusted,
            };
        }
        let suspect = create_mask(|sensor| match &self.0[sensor] {
            Flagged(sample) => samples[sensor].as_ref() == Some(sample),
            Constant { sample, is_compared, .. } => {
                !is_shared && (is_reset || *is_compared) && samples[sensor].as_ref() == Some(sample)
            }
            Absent | Trusted => false,
        });
        // A selection that continues flags the frozen sensor again while another one changes, even one that it doesn't use.
        // A sensor that is both used and flagged has only a frozen optional group.
        let valid = create_mask(|sensor| samples[sensor].is_some()) & !invalid;
        let candidates = if is_reset { used } else { used | disagreeing & valid };
        candidates != 0 && candidates & !suspect == 0 && (is_reset || used & frozen == 0)
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub struct SampleSet {
    frame: Frame,
    /// The first authentic sample of each sensor.
    pub held: [Option<Sample>; 3],
    received_directly: SensorMask,
    /// For each sensor, the last frame in which its own sample came early enough for a vote.
    last_usable: [Frame; 3],
    /// The sensors that have authenticated two different samples for this channel.
    equivocators: SensorMask,
    /// The first sample of each sensor that a lane has attested. They are rare, and would double this type's size.
    attestations: [Option<Box<Sample>>; 3],
    /// What each peer last said that it holds.
    peer_reports: [Option<Samples>; 3],
    last_reported: [Frame; 3],
    last_timely: [Frame; 3],
    last_late: [Frame; 3],
    follows_conflict: bool,
}

impl SampleSet {
    pub fn start_frame(&mut self, frame: Frame) {
        if frame != self.frame + 1 {
            self.last_timely = [frame; 3];
        }
        *self = Self {
            frame,
            last_reported: self.last_reported,
            last_timely: self.last_timely,
            last_late: self.last_late,
            last_usable: self.last_usable,
            follows_conflict: self.get_conflicting_mask() != 0,
            ..Self::default()
        };
    }

    /// A direct sample's tag goes unchecked, since its datagram is authenticated.
    pub fn add_direct_sample(&mut self, sensor: usize, sample: Sample, is_usable: bool) {
        if sample.frame == self.frame {
            if is_usable {
                self.last_usable[sensor] = self.frame;
            }
            self.received_directly |= 1 << sensor;
            self.held[sensor].get_or_insert(sample);
        }
    }

    pub fn add_peer_samples(&mut self, peer: usize, samples: [Option<Sample>; 3], keys: &KeyRing) {
        (self.peer_reports[peer], self.last_reported[peer]) = (Some(get_values(&samples)), self.frame);
        for (sensor, sample) in samples.into_iter().enumerate() {
            let held = &mut self.held[sensor];
            if let Some(sample) = sample
                && held.as_ref().is_none_or(|held| held.values != sample.values)
                && sample.frame == self.frame
                && sample.verify_tag(keys, Process::SENSORS[sensor])
            {
                self.equivocators |= u8::from(held.is_some()) << sensor;
                held.get_or_insert(sample);
            }
        }
    }

    pub fn add_attestation(&mut self, sensor: usize, sample: Sample) {
        if let Some(first) = self.attestations.get_mut(sensor).filter(|_| sample.frame == self.frame) {
            self.equivocators |= u8::from(first.as_ref().is_some_and(|first| first.values != sample.values)) << sensor;
            first.get_or_insert(Box::new(sample));
        }
    }

    /// Replaces the samples of `sensors` by the attested ones, which the peer gets too. Returns the sensors that have none.
    pub fn adopt_attestations(&mut self, sensors: SensorMask) -> SensorMask {
        for sensor in (0..3).filter(|sensor| sensors & (1 << sensor) != 0) {
            if let Some((held, attested)) = self.held[sensor].as_mut().zip(self.attestations[sensor].as_deref()) {
                self.equivocators |= u8::from(held.values != attested.values) << sensor;
                held.clone_from(attested);
            }
        }
        sensors & create_mask(|sensor| self.attestations[sensor].is_none())
    }

    pub fn get_values(&self) -> Samples {
        get_values(&self.held)
    }

    pub fn get_held_mask(&self) -> SensorMask {
        create_mask(|sensor| self.held[sensor].is_some())
    }

    /// Returns the sensors that are worth waiting for: those that were on time in the last frame, and those that the parent used.
    /// P1: every channel hears each sensor directly, so no peer can talk it out of waiting.
    pub fn get_expected_mask(&self, parent_sensors: Option<SensorMask>) -> SensorMask {
        self.get_readmitted_mask(parent_sensors)
            | create_mask(|sensor| {
                self.frame <= self.last_timely[sensor] + 1 || parent_sensors.is_none_or(|mask| mask & 1 << sensor != 0)
            })
    }

    /// Returns the sensors that the parent left out although their samples come early enough. P1: all channels wait for
    /// those in the same periodic frame, so that none stays left out.
    pub fn get_readmitted_mask(&self, parent_sensors: Option<SensorMask>) -> SensorMask {
        create_mask(|sensor| {
            self.frame.0.is_multiple_of(REDUNDANT_FRAMES)
                && (self.frame - 2..self.frame).contains(&self.last_usable[sensor])
                && parent_sensors.is_some_and(|mask| mask & 1 << sensor == 0)
        })
    }

    /// Returns how many sensors have sent a usable sample in this frame or the last.
    pub fn count_live_sensors(&self) -> usize {
        self.last_usable.iter().filter(|&&frame| self.frame <= frame + 1).count()
    }

    /// Returns whether no sensor has sent a usable sample for [`SILENT_SENSOR_FRAMES`].
    pub fn are_sensors_silent(&self) -> bool {
        self.last_usable.iter().all(|&frame| self.frame > frame + SILENT_SENSOR_FRAMES)
    }

    /// Returns the sensors of which no sample has come in time for a while, as if their clocks were behind.
    pub fn take_late_mask(&mut self) -> SensorMask {
        let mask = create_mask(|sensor| {
            self.last_timely[sensor].max(self.last_late[sensor]).0.abs_diff(self.frame.0) > LATE_SENSOR_FRAMES
        });
        (0..3).filter(|sensor| mask & (1 << sensor) != 0).for_each(|sensor| self.last_late[sensor] = self.frame);
        mask
    }

    pub fn mark_timely(&mut self, sensor: usize) {
        self.last_timely[sensor] = self.frame;
    }

    /// Returns the sensors whose sample came only through a peer.
    pub fn get_relayed_mask(&self) -> SensorMask {
        self.get_held_mask() & !self.received_directly
    }

    /// Returns whether this channel holds a sample that `peer` last said it lacks.
    pub fn has_more_than(&self, peer: usize) -> bool {
        let report = self.peer_reports[peer].iter().flatten();
        report.zip(&self.held).any(|(reported, held)| reported.is_none() && held.is_some())
    }

    /// Returns whether a peer last said that it holds exactly `samples`.
    pub fn is_shared_by_peer(&self, samples: &Samples) -> bool {
        self.peer_reports.iter().flatten().any(|report| report == samples)
    }

    /// Returns whether a peer has reported other values, in this frame or the last.
    pub fn has_recent_conflict(&self) -> bool {
        self.follows_conflict || self.get_conflicting_mask() != 0
    }

    /// Returns the held samples that some peer holds with other values.
    fn get_conflicting_mask(&self) -> SensorMask {
        create_mask(|sensor| {
            let mut reported = self.peer_reports.iter().flatten().filter_map(|report| report[sensor].as_ref());
            self.held[sensor].as_ref().is_some_and(|held| reported.any(|values| *values != held.values))
        })
    }

    /// Returns the conflicting samples, if one peer is silent.
    pub fn get_undecided_mask(&self) -> SensorMask {
        let peer_count = self.last_reported.iter().filter(|&&frame| self.frame < frame + SILENT_PEER_FRAMES).count();
        if peer_count == 1 { self.get_conflicting_mask() } else { 0 }
    }

    /// Returns the conflicting samples that neither peer shares. P1: one peer's word is not enough to leave one out,
    /// unless the sensor's own tag or a lane proves it.
    pub fn get_disputed_mask(&self) -> SensorMask {
        let is_unshared = |sensor: usize| {
            let held = self.held[sensor].as_ref().map(|sample| &sample.values);
            self.peer_reports.iter().flatten().filter(|report| report[sensor].as_ref() != held).count() == 2
        };
        self.get_conflicting_mask() & create_mask(is_unshared) | self.equivocators
    }
}

fn get_values(samples: &[Option<Sample>; 3]) -> Samples {
    samples.each_ref().map(|sample| sample.as_ref().map(|sample| sample.values.clone()))
}
