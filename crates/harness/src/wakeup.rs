//! One wake-up of a process, in two parts: the poll and the actions. It takes no virtual time, unless the caller pauses
//! or kills the process between two actions.

use std::mem;
use std::ops::RangeBounds;
use std::rc::Rc;

use gerrow_protocol::node::{Action, Actuation};
use gerrow_protocol::uplink::ChainWrite;
use gerrow_record::{Event, FRAME_NS, Process};

use crate::disk::Write;
use crate::journal::{HeldDatagram, create_row_write};
use crate::{Datagram, DeviceMessage, Environment, HarnessNode, World};

impl<N: HarnessNode> World<N> {
    /// Starts or resumes the process, passes it its waiting inputs and polls it. This records the poll's events, which
    /// the runtime too stamps with the time of the poll, and leaves the other actions in the instance's outbox.
    pub fn poll_process(&mut self, process: Process, environment: &mut impl Environment<Node = N>) {
        let instance = self.get_instance_mut(process);
        instance.pause = None;
        match (&instance.node, instance.deadline_ns) {
            (None, None) => return,
            (None, Some(_)) => self.start_process(process, environment),
            _ if !instance.outbox.actions.is_empty() => self.perform_actions(process, .., environment),
            _ => {}
        }
        self.finish_fsync(process, environment);
        if process == Process::GATEWAY && self.client.has_unread_requests() {
            self.deliver_requests(environment);
        }

        let (now_ns, instance) = (self.now_ns, &mut self.instances[process.get_index()]);
        let (host_ns, outbox) = (instance.read_clock_ns(now_ns), &mut instance.outbox);
        let node = instance.node.as_mut().expect("the process has started");
        instance.inbox.drain_datagrams(now_ns, |bytes| node.handle_datagram(host_ns, bytes, outbox));
        instance.device_replies.drain(..).for_each(|reply| node.handle_device_reply(host_ns, reply, outbox));
        instance.disk.take_log_replies().for_each(|reply| node.handle_log_reply(host_ns, reply, outbox));
        instance.surface_reports.drain(..).for_each(|report| node.handle_surface_report(host_ns, &report, outbox));
        let mut wakeup = self.devices.share_airframe(|| node.poll(host_ns, outbox));
        if let Some(uplink) = node.get_state_machine(host_ns).0.get_uplink()
            && self.journal.serve_lookups(uplink, outbox)
        {
            wakeup = node.poll(host_ns, outbox);
        }
        assert!(wakeup.deadline_ns > host_ns, "{process} returned a deadline that is not after now_ns");
        let timeout_ns = wakeup.deadline_ns.saturating_sub(host_ns);
        instance.deadline_ns = timeout_ns.checked_add(now_ns + environment.draw_timer_delay_ns());
        instance.wakes_on_background = wakeup.on_background;
        if process == Process::GATEWAY && self.client.has_unread_requests() {
            instance.deadline_ns = instance.deadline_ns.min(Some(now_ns + FRAME_NS));
        }
        self.record_events(process, environment);
    }

    /// Performs the actions of the process's outbox that have these `indexes`, which start at 0.
    pub fn perform_actions(
        &mut self,
        process: Process,
        indexes: impl RangeBounds<usize>,
        environment: &mut impl Environment,
    ) {
        let (now_ns, mut outbox) = (self.now_ns, mem::take(&mut self.get_instance_mut(process).outbox));
        for action in outbox.actions.drain(indexes) {
            let instance = &mut self.instances[process.get_index()];
            match action {
                Action::Send { receiver, class, datagram } => {
                    let bytes = &outbox.bytes[datagram];
                    self.send_datagram(Datagram { sender: process, receiver, class, bytes }, environment);
                }
                Action::Record(event) => self.record_event(process, event, environment),
                Action::Actuate(Actuation::Surfaces(actuation)) => self.send_actuation(process, actuation, environment),
                Action::Actuate(Actuation::SurfaceRequest(request)) => {
                    self.devices.send_message(
                        now_ns,
                        DeviceMessage::SurfaceRequest(process, Box::new(request)),
                        environment,
                    );
                }
                Action::Actuate(Actuation::Discrete(request)) => {
                    self.devices.send_message(now_ns, DeviceMessage::Request(process, request), environment);
                }
                Action::Append(entry) => instance.disk.push_write(Write::Append(entry)),
                Action::Rewrite(entries) | Action::Rotate(entries) => instance.disk.push_write(Write::Rewrite(entries)),
                Action::ReadLog { id, request } => instance.disk.read_log(id, &request),
                Action::SyncLog { id } => instance.disk.sync_log(id),
                Action::Journal(command) => self.write_journal(create_row_write(*command)),
                Action::JournalChain(write) => self.write_journal(*write),
            }
        }
        if outbox.actions.is_empty() {
            outbox.clear();
        }
        let instance = &mut self.instances[process.get_index()];
        instance.outbox = outbox;
        if instance.disk.has_log_reply() {
            instance.request_poll(now_ns);
        }
        instance.disk.start_fsync(now_ns, || instance.fsync_ns + environment.draw_fsync_delay_ns(now_ns));
        if process == Process::GATEWAY {
            self.finish_fsync(process, environment);
        }
    }

    fn write_journal(&mut self, write: ChainWrite) {
        if let Some(change) = Rc::make_mut(&mut self.journal).store_write(write) {
            self.instances[Process::GATEWAY.get_index()].disk.push_write(Write::Journal(Box::new(change)));
        }
    }

    /// Lets each process record what is still unrecorded.
    pub fn shut_down_processes(&mut self, environment: &mut impl Environment) {
        for process in self.get_topology().iter_peers() {
            let instance = &mut self.instances[process.get_index()];
            let host_ns = instance.read_clock_ns(self.now_ns);
            instance.node.iter_mut().for_each(|node| node.shut_down(host_ns, &mut instance.outbox));
            self.record_events(process, environment);
        }
    }

    fn record_events(&mut self, process: Process, environment: &mut impl Environment) {
        let mut actions = mem::take(&mut self.instances[process.get_index()].outbox.actions);
        for action in actions.extract_if(.., |action| matches!(action, Action::Record(_))) {
            let Action::Record(event) = action else { unreachable!("only events are extracted") };
            self.record_event(process, event, environment);
        }
        self.instances[process.get_index()].outbox.actions = actions;
    }

    fn deliver_requests(&mut self, environment: &mut impl Environment) {
        let now_unix_ms = self.read_gateway_unix_ms();
        let gateway = &mut self.instances[Process::GATEWAY.get_index()];
        let (uplink, local_ns) = gateway.get_uplink(self.now_ns).expect("the gateway has started");
        let law = self.config.law.get_description();
        for event in Rc::make_mut(&mut self.client).deliver_requests(&self.journal, uplink, law, local_ns, now_unix_ms)
        {
            self.record_event(Process::CLIENT, event, environment);
        }
    }

    fn finish_fsync(&mut self, process: Process, environment: &mut impl Environment) {
        let instance = &mut self.instances[process.get_index()];
        let Some(fsync) = instance.disk.finish_fsync(self.now_ns) else { return };
        if process == Process::GATEWAY {
            for write in instance.disk.iter_journal_writes(fsync.writes.clone()).cloned().collect::<Vec<_>>() {
                Rc::make_mut(&mut self.journal).commit_write(&write);
                let Some(record) = write.command else { continue };
                environment.observe_record(&record);
                if let Some(event) = Rc::make_mut(&mut self.client).observe_record(&record) {
                    self.record_event(Process::CLIENT, event, environment);
                }
            }
            let is_released = |held: &mut HeldDatagram| held.write_count <= fsync.writes.end;
            while let Some(HeldDatagram { receiver, class, bytes, .. }) =
                Rc::make_mut(&mut self.journal).held_datagrams.pop_front_if(is_released)
            {
                self.transmit_datagram(Datagram { sender: process, receiver, class, bytes: &bytes }, environment);
            }
        }
        let duration_ns = fsync.end_ns - fsync.start_ns;
        if duration_ns >= FRAME_NS {
            self.record_event(process, Event::SlowSync { duration_us: duration_ns as u64 / 1000 }, environment);
        }
    }

    fn send_datagram(&mut self, datagram: Datagram, environment: &mut impl Environment) {
        let Datagram { sender, receiver, class, bytes } = datagram;
        let disk = &self.get_instance(sender).disk;
        if sender == Process::GATEWAY && disk.has_unsynced_writes() {
            let held = HeldDatagram { write_count: disk.count_writes(), receiver, class, bytes: bytes.to_vec() };
            Rc::make_mut(&mut self.journal).held_datagrams.push_back(held);
        } else {
            self.transmit_datagram(datagram, environment);
        }
    }

    fn transmit_datagram(&mut self, datagram: Datagram, environment: &mut impl Environment) {
        environment.transmit_datagram(self.now_ns, datagram, |datagram, arrival_ns| {
            self.deliver_datagram(datagram, arrival_ns)
        });
    }
}
