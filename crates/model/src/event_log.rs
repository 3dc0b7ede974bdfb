//! A schedule's events, and the checker's verdict on them.

use std::hash::{Hash, Hasher};
use std::rc::Rc;

use gerrow_checker::AircraftChecker;
use gerrow_record::{Event, TimedEvent};
use gerrow_uplink::CommandRecord;

use crate::compute_hash;

pub type Verdict = Result<(), String>;

pub enum LogItem {
    Event(TimedEvent),
    /// The gateway has journaled it.
    Record(CommandRecord),
    /// Only while a counterexample is replayed.
    Deviation(String),
}

#[derive(Clone)]
pub struct EventLog {
    /// It has seen every event before `items`.
    checker: Rc<AircraftChecker>,
    items: Vec<Rc<LogItem>>,
    /// The sum of the hashes of the events against which the checker judges those of later frames.
    evidence_hash: u128,
}

impl EventLog {
    pub fn new(checker: AircraftChecker) -> Self {
        Self { checker: Rc::new(checker), items: Vec::new(), evidence_hash: 0 }
    }

    pub fn iter_items(&self) -> impl Iterator<Item = &LogItem> {
        self.items.iter().map(|item| &**item)
    }

    pub fn push_item(&mut self, item: LogItem) {
        use Event::*;
        if let LogItem::Event(TimedEvent { process, event, .. }) = &item
            && let OutputAccepted { .. }
            | SurfaceMoved { .. }
            | EpochBegan { .. }
            | Bound { .. }
            | Signed { .. }
            | Executed { .. }
            | Effect { .. }
            | Acknowledged { .. }
            | Reported { .. } = event
        {
            let bytes = postcard::to_stdvec(&(process, event)).expect("encoding to a vector can't fail");
            self.evidence_hash = self.evidence_hash.wrapping_add(compute_hash(&bytes));
        }
        self.items.push(Rc::new(item));
    }

    /// Judges the events before `time_ns` once, for all schedules that branch from here.
    pub fn judge_prefix(&mut self, time_ns: i64) {
        let mut checker = self.create_checker();
        checker.judge_until(time_ns);
        (self.checker, self.items) = (Rc::new(checker), Vec::new());
    }

    pub fn check_safety(&self) -> Verdict {
        let report = self.create_checker().finish_safety_report();
        match report.violations.first() {
            Some(violation) => Err(format!("{} in frame {}: {}", violation.promise, violation.frame, violation.detail)),
            None if report.totals.healthy_channels_excluded > 0 => Err("F1: a healthy channel was excluded".to_owned()),
            None => Ok(()),
        }
    }

    fn create_checker(&self) -> AircraftChecker {
        let mut checker = AircraftChecker::clone(&self.checker);
        for item in self.iter_items() {
            if let LogItem::Event(event) = item {
                checker.observe_event(event.clone());
            }
        }
        checker
    }
}

impl Hash for EventLog {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.evidence_hash.hash(hasher);
    }
}
