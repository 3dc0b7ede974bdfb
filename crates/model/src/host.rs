//! One process with its sockets and its disk.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use gerrow_law::{Law, create_reference_law};
use gerrow_protocol::OnboardNode;
use gerrow_protocol::config::{BootId, NodeConfig, Tuning};
use gerrow_protocol::message::Message;
use gerrow_protocol::node::{Node, Outbox, TrafficClass};
use gerrow_protocol::uplink::{CommandRecord, JournalSummary, Uplink};
use gerrow_record::{CommandId, Frame, Process, Role};

use crate::sensor::ScriptedSensor;
use crate::{HOP_NS, compute_hash, get_codec};

pub static LAW: LazyLock<Arc<dyn Law>> = LazyLock::new(create_reference_law);

/// What a restarted process finds on its disk. Writes that were not yet synced are always lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Keep,
    /// The newer half of the synced writes is lost too.
    Stale,
    Empty,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Traffic {
    Frame,
    Command,
    Heartbeat,
    Clock,
    Forgery,
}

impl Traffic {
    pub fn classify_message(message: &Message) -> Self {
        use Message::*;
        match message {
            ClockProbe { .. } | ClockReply { .. } | ClockFloor(_) => Self::Clock,
            Heartbeat(_) | Challenge { .. } => Self::Heartbeat,
            Uplink { .. } | Binding(_) | CommandDelivery(_) | Entry(_) => Self::Command,
            Inquiry { .. } | InquiryReply { .. } | LogRequest(_) | LogPage(_) => Self::Command,
            ReceiptOverdue(_) | JournalEntries(_) | JournalAck(_) => Self::Command,
            _ => Self::Frame,
        }
    }
}

#[derive(Clone, Hash)]
pub struct Datagram {
    pub sender: Process,
    pub receiver: Process,
    pub class: TrafficClass,
    pub traffic: Traffic,
    pub bytes: Rc<[u8]>,
}

#[derive(Clone, Hash)]
enum Machine {
    Onboard(Box<OnboardNode>),
    Gateway(Box<Uplink>),
    Sensor(ScriptedSensor),
}

#[derive(Clone, Hash)]
pub struct Host {
    pub process: Process,
    /// Shared between branches of the search until one of them polls it.
    machine: Rc<Machine>,
    boot_count: u64,
    deadline_ns: i64,
    wakes_on_background: bool,
    pub paused_until_ns: Option<i64>,
    /// Every datagram from or to the process is lost up to this time.
    pub isolated_until_ns: Option<i64>,
    inbox: Vec<Datagram>,
    /// The gateway's entries are encoded [`CommandRecord`]s.
    pub stored_entries: Vec<Rc<[u8]>>,
    /// With the time at which each is synced.
    pub pending_writes: VecDeque<(i64, Rc<[u8]>)>,
    synced_write_count: u64,
    /// A machine's `Hash` leaves out its clock and what the gateway knows of each process. This covers the inputs
    /// that determine those, so that two states with one hash have the same successors.
    unhashed_inputs: u128,
}

impl Host {
    /// Starts `process`. Every local clock reads frame time, and so does every first guess at it.
    pub fn start_process(
        process: Process,
        boot_count: u64,
        stored_entries: Vec<Rc<[u8]>>,
        last_recorded_frame: Option<Frame>,
        now_ns: i64,
    ) -> Self {
        let codec = get_codec(process);
        let config = NodeConfig {
            keys: codec.keys.clone(),
            fingerprint: codec.fingerprint,
            tuning: Tuning::default(),
            boot: BootId((compute_hash(&(process, boot_count)) as u64).to_le_bytes()),
            pid: 1,
            clock_offset_ns: 0,
            stored_entries: stored_entries.iter().map(|entry| entry.to_vec()).collect(),
            last_recorded_frame,
        };
        let machine = match process.get_role() {
            Role::Gateway => {
                Machine::Gateway(Box::new(Uplink::new(config, summarize_journal(&stored_entries), now_ns)))
            }
            Role::Sensor(index) => Machine::Sensor(ScriptedSensor::new(index)),
            _ => Machine::Onboard(Box::new(OnboardNode::new(config, LAW.clone(), None, now_ns))),
        };
        Self {
            process,
            machine: Rc::new(machine),
            boot_count,
            deadline_ns: now_ns,
            wakes_on_background: false,
            paused_until_ns: None,
            isolated_until_ns: None,
            inbox: Vec::new(),
            stored_entries,
            pending_writes: VecDeque::new(),
            synced_write_count: 0,
            unhashed_inputs: now_ns as u128,
        }
    }

    pub fn restart_process(&mut self, disk: Disk, last_recorded_frame: Option<Frame>, now_ns: i64) {
        self.complete_writes(now_ns);
        let mut entries = std::mem::take(&mut self.stored_entries);
        entries.truncate(match disk {
            Disk::Keep => entries.len(),
            Disk::Stale => entries.len() / 2,
            Disk::Empty => 0,
        });
        let host = Self::start_process(self.process, self.boot_count + 1, entries, last_recorded_frame, now_ns);
        *self = Self { isolated_until_ns: self.isolated_until_ns, ..host };
    }

    /// Returns the time of the next poll.
    pub fn get_due_ns(&self) -> i64 {
        let sync_ns = self.pending_writes.front().map_or(i64::MAX, |&(sync_ns, _)| sync_ns);
        self.paused_until_ns.unwrap_or(self.deadline_ns.min(sync_ns))
    }

    pub fn is_isolated(&self, now_ns: i64) -> bool {
        self.isolated_until_ns.is_some_and(|until_ns| now_ns < until_ns)
    }

    pub fn receive_datagram(&mut self, datagram: Datagram, now_ns: i64) {
        if datagram.class == TrafficClass::Prompt || self.wakes_on_background {
            self.deadline_ns = self.deadline_ns.min(now_ns);
        }
        self.inbox.push(datagram);
    }

    pub fn append_entry(&mut self, entry: Vec<u8>, now_ns: i64) {
        self.pending_writes.push_back((now_ns + HOP_NS, entry.into()));
    }

    pub fn store_record(&mut self, record: &CommandRecord) {
        self.stored_entries.push(postcard::to_stdvec(record).expect("encoding to a vector can't fail").into());
    }

    /// Returns whether a synced or a pending write names `id`.
    pub fn has_id_on_disk(&self, id: &CommandId) -> bool {
        let id = id.as_str().as_bytes();
        let mut entries = self.stored_entries.iter().chain(self.pending_writes.iter().map(|(_, entry)| entry));
        entries.any(|entry| entry.windows(id.len()).any(|window| window == id))
    }

    /// Like [`Self::has_id_on_disk`], but a row of the gateway that is still unsigned may be the resubmission itself.
    pub fn has_history_on_disk(&self, id: &CommandId) -> bool {
        if self.process != Process::GATEWAY {
            return self.has_id_on_disk(id);
        }
        let mut records = self.stored_entries.iter().map(|entry| decode_record(entry));
        records.any(|record| record.order.id == *id && (record.signed.is_some() || record.state.is_final()))
    }

    /// Calls the gateway's state machine, and makes it due for a poll.
    pub fn call_uplink<T>(&mut self, now_ns: i64, call: impl FnOnce(&mut Uplink) -> T) -> T {
        let Machine::Gateway(uplink) = Rc::make_mut(&mut self.machine) else {
            panic!("{} is not the gateway", self.process)
        };
        self.deadline_ns = self.deadline_ns.min(now_ns);
        call(uplink)
    }

    /// Passes in every waiting input and polls the machine, as the contract of [`Node`] prescribes.
    pub fn poll_machine(&mut self, now_ns: i64) -> Outbox {
        if self.paused_until_ns.take().is_some() {
            self.unhashed_inputs = compute_hash(&(self.unhashed_inputs, now_ns));
        }
        let has_synced = self.complete_writes(now_ns);
        let node: &mut dyn Node = match Rc::make_mut(&mut self.machine) {
            Machine::Onboard(node) => node.as_mut(),
            Machine::Gateway(uplink) => uplink.as_mut(),
            Machine::Sensor(sensor) => sensor,
        };
        let mut outbox = Outbox::default();
        self.inbox.sort_by_key(|datagram| datagram.class == TrafficClass::Prompt);
        for Datagram { traffic, bytes, .. } in self.inbox.drain(..) {
            node.handle_datagram(now_ns, &bytes, &mut outbox);
            if matches!(
                (traffic, self.process),
                (Traffic::Clock | Traffic::Heartbeat, _) | (Traffic::Forgery, Process::GATEWAY)
            ) {
                self.unhashed_inputs = compute_hash(&(self.unhashed_inputs, now_ns, bytes));
            }
        }
        if has_synced {
            node.handle_synced(now_ns, self.synced_write_count, &mut outbox);
        }
        let wakeup = node.poll(now_ns, &mut outbox);
        assert!(wakeup.deadline_ns > now_ns, "{} returned a deadline that is not after now_ns", self.process);
        (self.deadline_ns, self.wakes_on_background) = (wakeup.deadline_ns, wakeup.on_background);
        outbox
    }

    /// Syncs the writes that are due, and returns whether there were any.
    fn complete_writes(&mut self, now_ns: i64) -> bool {
        let previous_count = self.synced_write_count;
        while let Some((_, entry)) = self.pending_writes.pop_front_if(|(sync_ns, _)| *sync_ns <= now_ns) {
            self.stored_entries.push(entry);
            self.synced_write_count += 1;
        }
        self.synced_write_count > previous_count
    }
}

fn decode_record(entry: &[u8]) -> CommandRecord {
    postcard::from_bytes(entry).expect("the gateway's entries are records")
}

fn summarize_journal(stored_entries: &[Rc<[u8]>]) -> JournalSummary {
    let mut records = Vec::<CommandRecord>::new();
    for entry in stored_entries {
        let record = decode_record(entry);
        match records.iter_mut().find(|stored| stored.order.id == record.order.id) {
            Some(stored) if record.supersedes(stored) => *stored = record,
            Some(_) => {}
            None => records.push(record),
        }
    }
    JournalSummary::from_records(records.iter(), 0)
}
