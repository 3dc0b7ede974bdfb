//! Follows which law one aircraft flies after `gerrow deploy`. Only its lanes, which can't lie, and their supervisors say so.

use std::sync::Arc;

use gerrow_law::{Law, LawDescription};
use gerrow_record::{Event, Frame, LawHash, TimedEvent};

#[derive(Clone, Copy, Default, PartialEq)]
enum LaneLaw {
    /// Its start is not in the record.
    #[default]
    Unknown,
    /// That of the manifest, unless its next event names another.
    Host,
    Deployed(LawHash),
}

pub struct DeployedLaws<'a> {
    /// That of this binary.
    pub own_law: &'a Arc<dyn Law>,
    own_hash: LawHash,
    /// That of the manifest under which the latest output was recorded.
    pub host_hash: LawHash,
    lanes: [LaneLaw; 3],
    /// That of the latest output.
    current: Option<LawHash>,
    /// What a pass has learned too late: the lanes' laws where the record begins, and whether `own_law` is ever deployed.
    initial_lanes: [LaneLaw; 3],
    is_own_law_deployed: bool,
}

impl<'a> DeployedLaws<'a> {
    pub fn new(own_law: &'a Arc<dyn Law>, host_law: &LawDescription) -> Self {
        let host_hash = LawHash::compute_from(host_law);
        let (own_hash, lanes) = (LawHash::compute_from(own_law.get_description()), <_>::default());
        Self { own_law, own_hash, host_hash, lanes, current: None, initial_lanes: lanes, is_own_law_deployed: false }
    }

    /// Returns the frame of an output whose law differs from that of the previous one.
    pub fn observe_event(&mut self, timed: &TimedEvent) -> Option<Frame> {
        match timed.event {
            Event::Started { .. } => self.lanes[timed.process.get_lane()?] = LaneLaw::Host,
            Event::LawDeployed { subject, law_hash } => {
                let lane = subject.get_lane()?;
                if self.lanes[lane] == LaneLaw::Unknown {
                    self.initial_lanes[lane] = LaneLaw::Deployed(law_hash);
                }
                if self.lanes[lane] == LaneLaw::Unknown || subject == timed.process {
                    self.lanes[lane] = LaneLaw::Deployed(law_hash);
                }
                self.is_own_law_deployed |= law_hash == self.own_hash;
            }
            Event::Applied { frame, .. } => {
                let law =
                    if let LaneLaw::Deployed(hash) = self.lanes[timed.process.get_lane()?] { Some(hash) } else { None };
                // During a rollout with one law, some lanes run a deployed release and others the host's executable.
                let resolve_hash = |law: Option<LawHash>| law.unwrap_or(self.host_hash);
                return (resolve_hash(std::mem::replace(&mut self.current, law)) != resolve_hash(law)).then_some(frame);
            }
            _ => {}
        }
        None
    }

    pub fn is_deployed(&self) -> bool {
        self.current.is_some()
    }

    /// Returns `None` unless this binary has the law of the latest output.
    pub fn get_deployed_law(&self) -> Option<Arc<dyn Law>> {
        (self.current == Some(self.own_hash)).then(|| self.own_law.clone())
    }

    /// Returns whether this binary is that of a deployment, and not that of the hosts. It then recomputes only its own outputs.
    pub fn is_only_deployed(&self, host_law: &LawDescription) -> bool {
        self.is_own_law_deployed && LawHash::compute_from(host_law) != self.own_hash
    }

    pub fn needs_second_pass(&self, host_law: &LawDescription) -> bool {
        let is_other_law = |lane: &LaneLaw| matches!(*lane, LaneLaw::Deployed(hash) if hash != self.host_hash);
        self.initial_lanes.iter().any(is_other_law) || self.is_only_deployed(host_law)
    }

    /// Returns the state at the start of the record, with what this pass has learned.
    pub fn rewind(&self) -> Self {
        Self { lanes: self.initial_lanes, current: None, ..*self }
    }
}
