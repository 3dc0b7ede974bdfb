//! The loop that drives one onboard [`Node`].
//!
//! A process wakes with cold caches, so a wake-up costs what it touches. It makes one system call each for the wait, for
//! each socket's datagrams and for all that it sends, and allocates nothing.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context;
use gerrow_law::Law;
use gerrow_law::driver::{DiscreteDriver, StorageHealth, SurfaceReport, SurfacesDriver};
use gerrow_protocol::WorkingSet;
use gerrow_protocol::keys::KeyRing;
use gerrow_protocol::message::Condition;
use gerrow_protocol::node::{Action, Actuation, Node, Outbox, Wakeup};
use gerrow_record::{Event, Frame, Note, Role};
use signal_hook::consts::{SIGCONT, SIGTERM};

use crate::clock::read_monotonic_ns;
use crate::recorder::Recorder;
use crate::system::{prefetch_range, prefetch_value};
use crate::{Bus, Router, Routes, Storage, UpdateChannel, watchdog};

/// The most batches between two polls, so that a flood can't starve the node's timers. It exceeds the queues' size.
const MAX_BATCH_COUNT: usize = 1024;

/// The stack that a wake-up uses below [`EventLoop::run_node`], mostly for messages and records.
const STACK_BYTES: usize = 10 << 10;

/// An actuator's connection to its device.
pub enum ActuatorDriver {
    Surfaces(Box<dyn SurfacesDriver>),
    Discrete(Box<dyn DiscreteDriver>),
}

pub struct EventLoop {
    aircraft: u32,
    bus: Bus,
    driver: Option<ActuatorDriver>,
    recorder: Recorder,
    storage: Storage,
    outbox: Outbox,
    /// Those of the current batch.
    surface_reports: Vec<SurfaceReport>,
    is_terminated: Arc<AtomicBool>,
    updates: Option<UpdateChannel>,
    /// The law, if the node runs it.
    law: Option<Arc<dyn Law>>,
    /// The sizes of the last outbox: its actions and its bytes.
    outbox_lengths: (usize, usize),
}

impl EventLoop {
    /// Installs the signal handlers, and returns the loop with the entries stored in `data_directory`.
    pub fn new(
        aircraft: u32,
        mut bus: Bus,
        driver: Option<ActuatorDriver>,
        recorder: Recorder,
        data_directory: &Path,
    ) -> anyhow::Result<(Self, Vec<Vec<u8>>)> {
        let is_terminated = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register(SIGTERM, Arc::clone(&is_terminated))?;
        // Without a handler, the kernel resumes a stopped `ppoll` with the timeout that was left before the pause.
        signal_hook::flag::register(SIGCONT, Arc::default())?;
        let (mut storage, entries) = Storage::open_directory(data_directory, bus.create_waker())?;
        if recorder.get_process().get_role() != Role::DiscreteActuator {
            storage.defer_syncs();
        }
        if let Some(ActuatorDriver::Discrete(driver)) = &driver {
            bus.watch_descriptor(driver.as_fd().try_clone_to_owned()?);
        }
        let outbox = Outbox { actions: Vec::with_capacity(16), bytes: Vec::with_capacity(4096) };
        Ok((
            Self {
                aircraft,
                bus,
                driver,
                recorder,
                storage,
                outbox,
                surface_reports: Vec::new(),
                is_terminated,
                updates: None,
                law: None,
                outbox_lengths: (0, 0),
            },
            entries,
        ))
    }

    /// Each update is a [`KeyRing`] and [`Routes`].
    pub fn follow_updates(&mut self, updates: UpdateChannel) {
        self.updates = Some(updates);
    }

    /// Makes each wake-up prefetch `law`, which the node may know only through a wrapper.
    pub fn prefetch_law(&mut self, law: Arc<dyn Law>) {
        self.law = Some(law);
    }

    /// Appends `entries` to the process's file, before any write of its node.
    pub fn import_entries(&mut self, entries: &[Vec<u8>]) -> anyhow::Result<()> {
        if entries.is_empty() { Ok(()) } else { self.storage.queue_entries(entries.to_vec()) }
    }

    /// Drives `node` until SIGTERM, and then shuts it down. `finish_actions` runs whenever its actions are performed.
    pub fn run_node<N: Node>(mut self, node: &mut N, finish_actions: &mut impl FnMut(&mut N)) -> anyhow::Result<()> {
        // Starting a thread takes up to a millisecond and kernel-wide locks, so no frame should have to.
        if !matches!(self.recorder.get_process().get_role(), Role::Channel(_) | Role::Sensor(_)) {
            self.storage.start_writer()?;
        }
        watchdog::limit_realtime_work().context("cannot create the watchdog's timers; raise `ulimit -i`")?;
        let mut working_set = WorkingSet::default();
        while !self.is_terminated.load(Ordering::Relaxed) {
            let wakeup = self.handle_wakeup(node, finish_actions)?;
            working_set.clear_ranges();
            self.list_working_set(node, &mut working_set);
            watchdog::end_work();
            self.bus.wait_for_input(wakeup);
            prefetch_value(&working_set);
            prefetch_value(&self);
            working_set.get_ranges().iter().cloned().for_each(prefetch_range);
        }
        let now_ns = read_monotonic_ns();
        node.shut_down(now_ns, &mut self.outbox);
        self.perform_actions(now_ns, node, finish_actions)
    }

    /// Lists the memory of the next wake-up, roughly in the order of its use.
    #[inline(never)]
    fn list_working_set(&self, node: &impl Node, set: &mut WorkingSet) {
        watchdog::list_statics(set);
        set.add_value(&*self.is_terminated);
        self.bus.list_heap(set);
        self.recorder.list_heap(set);
        self.storage.list_heap(set);
        // A local variable of this function is just below the frame of its caller.
        let stack_marker = 0_u8;
        set.add_range((&raw const stack_marker).addr() - STACK_BYTES, STACK_BYTES);
        node.list_working_set(set);
        set.add_buffer(&self.outbox.actions, self.outbox_lengths.0);
        set.add_buffer(&self.outbox.bytes, self.outbox_lengths.1);
        self.law.iter().for_each(|law| set.add_value(&**law));
        if let Some(ActuatorDriver::Surfaces(driver)) = &self.driver {
            set.add_value(&**driver);
        }
    }

    fn handle_wakeup<N: Node>(
        &mut self,
        node: &mut N,
        finish_actions: &mut impl FnMut(&mut N),
    ) -> anyhow::Result<Wakeup> {
        let mut batch_count = 0;
        loop {
            let has_more = self.bus.receive_batch();
            batch_count += 1;
            if let Some(ActuatorDriver::Surfaces(driver)) = &mut self.driver {
                self.surface_reports.extend(std::iter::from_fn(|| driver.receive_report()));
            }
            // Read after receiving, so that no datagram or report seems to have arrived before it was sent.
            let now_ns = read_monotonic_ns();
            if batch_count == 1 {
                watchdog::begin_work(now_ns);
            }
            if self.updates.as_ref().is_some_and(UpdateChannel::has_update) {
                self.apply_update(node);
            }
            let outbox = &mut self.outbox;
            let handle = |queued_ns, datagram: &[u8]| node.handle_queued_datagram(now_ns, queued_ns, datagram, outbox);
            for _ in 0..self.bus.deliver_batch(now_ns, handle) {
                let offset_ns = self.recorder.get_ring().get_progress().clock_offset_ns.unwrap_or(0);
                let frame = Frame::from_time_ns(now_ns.saturating_add(offset_ns));
                outbox.record_event(Event::Note { frame, note: Note::PeerMuted });
            }
            if let Some(duration_us) = self.storage.take_slow_sync_us() {
                outbox.record_event(Event::SlowSync { duration_us });
            }
            while let Some(reply) = self.storage.take_reply() {
                node.handle_log_reply(now_ns, reply, outbox);
            }
            match &mut self.driver {
                Some(ActuatorDriver::Discrete(driver)) => {
                    while let Some(reply) = driver.receive_reply() {
                        node.handle_device_reply(now_ns, reply, outbox);
                    }
                }
                Some(ActuatorDriver::Surfaces(_)) => {
                    for report in self.surface_reports.drain(..) {
                        node.handle_surface_report(now_ns, &report, outbox);
                    }
                }
                None => {}
            }
            node.set_condition(Condition::RecordFailing, self.recorder.get_ring().is_record_failing());
            let health = match &self.driver {
                _ if self.storage.get_health() == StorageHealth::Failing => StorageHealth::Failing,
                Some(ActuatorDriver::Surfaces(driver)) => driver.get_storage_health(),
                _ => self.storage.get_health(),
            };
            if health != StorageHealth::Unknown {
                node.set_condition(Condition::StorageFailing, health == StorageHealth::Failing);
            }
            node.set_condition(Condition::StorageDamaged, self.storage.was_damaged());
            let wakeup = (!has_more || batch_count == MAX_BATCH_COUNT).then(|| node.poll(now_ns, outbox));
            self.perform_actions(now_ns, node, finish_actions)?;
            if let Some(wakeup) = wakeup {
                return Ok(wakeup);
            }
        }
    }

    #[cold]
    fn apply_update(&mut self, node: &mut impl Node) {
        if let Some((keys, routes)) = self.updates.as_ref().and_then(UpdateChannel::take_update::<(KeyRing, Routes)>) {
            node.replace_keys(&keys);
            self.bus.replace_router(Router::new(keys, routes));
        }
    }

    /// Sends last, in one call. No datagram therefore precedes an event or an actuation that came before it.
    fn perform_actions<N>(
        &mut self,
        now_ns: i64,
        node: &mut N,
        finish_actions: &mut impl FnMut(&mut N),
    ) -> anyhow::Result<()> {
        for action in &mut self.outbox.actions {
            match action {
                Action::Record(event) => self.recorder.record_event(self.aircraft, now_ns, event),
                Action::Actuate(actuation) => match (&mut self.driver, actuation) {
                    (Some(ActuatorDriver::Surfaces(driver)), Actuation::Surfaces(actuation)) => {
                        driver.send_actuation(actuation)
                    }
                    (Some(ActuatorDriver::Surfaces(driver)), Actuation::SurfaceRequest(request)) => {
                        driver.send_request(request)
                    }
                    (Some(ActuatorDriver::Discrete(driver)), Actuation::Discrete(request)) => {
                        driver.send_request(request)
                    }
                    _ => anyhow::bail!("{} has no driver for its actuation", self.recorder.get_process()),
                },
                Action::Append(entry) => self.storage.append_entry(std::mem::take(entry))?,
                Action::Rewrite(entries) => self.storage.replace_entries(std::mem::take(entries))?,
                Action::Rotate(entries) => self.storage.rotate_file(std::mem::take(entries))?,
                Action::ReadLog { id, request } => self.storage.request_read(*id, request.clone())?,
                Action::SyncLog { id } => self.storage.request_sync(*id)?,
                Action::Send { .. } | Action::Journal(_) | Action::JournalChain(_) => {}
            }
        }
        self.bus.send_datagrams(&self.outbox);
        self.outbox_lengths = (self.outbox.actions.len(), self.outbox.bytes.len());
        self.outbox.clear();
        finish_actions(node);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use gerrow_law::driver::SurfacesActuation;
    use gerrow_law::surface::{Freshness, Surface, SurfaceRequest};

    use super::*;
    use crate::bus::tests::bind_channels;
    use crate::recorder::tests::create_recorder;

    /// Returns one report, whose `number` is the time at which it was read.
    struct TimedDriver(Option<SurfaceReport>);

    impl SurfacesDriver for TimedDriver {
        fn send_actuation(&mut self, _: &SurfacesActuation) {}

        fn send_request(&mut self, _: &SurfaceRequest) {}

        fn receive_report(&mut self) -> Option<SurfaceReport> {
            std::thread::sleep(std::time::Duration::from_millis(1));
            Some(SurfaceReport { number: read_monotonic_ns() as u64, ..self.0.take()? })
        }
    }

    /// Holds the age of each report at its `now_ns`.
    struct ReportAges(Vec<i64>);

    impl Node for ReportAges {
        fn handle_datagram(&mut self, _: i64, _: &[u8], _: &mut Outbox) {}

        fn handle_surface_report(&mut self, now_ns: i64, report: &SurfaceReport, _: &mut Outbox) {
            self.0.push(now_ns - report.number as i64);
        }

        fn poll(&mut self, now_ns: i64, _: &mut Outbox) -> Wakeup {
            Wakeup { deadline_ns: now_ns + 1, on_background: false }
        }
    }

    #[test]
    fn p5_time_of_a_lane_s_events_does_not_precede_the_report_that_causes_them() {
        let mut surface = Surface::start(1, None, Freshness::Current, 1);
        surface.handle_synced(&surface.get_memory().clone());
        let driver = ActuatorDriver::Surfaces(Box::new(TimedDriver(surface.take_report())));
        let ([bus, ..], directory) = (bind_channels(6, false), tempfile::tempdir().unwrap());
        let (mut event_loop, _) = EventLoop::new(0, bus, Some(driver), create_recorder(), directory.path()).unwrap();
        let mut node = ReportAges(Vec::new());
        _ = event_loop.handle_wakeup(&mut node, &mut |_| {}).unwrap();
        assert!(matches!(node.0[..], [age_ns] if age_ns >= 0), "{:?}", node.0);
    }
}
