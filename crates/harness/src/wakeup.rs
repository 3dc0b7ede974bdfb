//! One wake-up of a process, in two parts: the poll and the actions. It takes no virtual time, unless the caller pauses
//! or kills the process between two actions.

use std::mem;
use std::ops::RangeBounds;

use gerrow_protocol::node::{Action, Actuation};
use gerrow_record::{Event, FRAME_NS, Process};

use crate::disk::Write;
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
        let timeout_ns = match process {
            Process::GATEWAY => self.poll_gateway(environment) - self.now_ns,
            _ => self.poll_onboard_process(process),
        };
        self.instances[process.get_index()].deadline_ns =
            timeout_ns.checked_add(self.now_ns + environment.draw_timer_delay_ns());
        self.record_events(process, environment);
    }

    /// Returns the time until its next deadline.
    fn poll_onboard_process(&mut self, process: Process) -> i64 {
        let (now_ns, topology, instance) = (self.now_ns, self.get_topology(), &mut self.instances[process.get_index()]);
        let (host_ns, outbox) = (instance.read_clock_ns(now_ns), &mut instance.outbox);
        let node = instance.node.as_mut().expect("the process has started");
        instance.inbox.drain_datagrams(now_ns, |class, queued_ns, bytes| {
            node.handle_queued_datagram(
                host_ns,
                class.is_timestamped(topology).then_some((queued_ns + instance.queue_time_error_ns).max(0)),
                bytes,
                outbox,
            )
        });
        instance.device_replies.drain(..).for_each(|reply| node.handle_device_reply(host_ns, reply, outbox));
        instance.disk.take_log_replies().for_each(|reply| node.handle_log_reply(host_ns, reply, outbox));
        instance.surface_reports.drain(..).for_each(|report| node.handle_surface_report(host_ns, &report, outbox));
        if Process::SENSORS.contains(&process) {
            self.devices.share_quantities();
        }
        let wakeup = node.poll(host_ns, outbox);
        assert!(wakeup.deadline_ns > host_ns, "{process} returned a deadline that is not after now_ns");
        instance.wakes_on_background = wakeup.on_background;
        wakeup.deadline_ns.saturating_sub(host_ns)
    }

    /// Performs the actions of the process's outbox that have these `indexes`, which start at 0.
    pub fn perform_actions(
        &mut self,
        process: Process,
        indexes: impl RangeBounds<usize>,
        environment: &mut impl Environment,
    ) {
        let (now_ns, mut outbox) = (self.now_ns, mem::take(&mut self.get_instance_mut(process).outbox));
        let indexes = (indexes.start_bound().cloned(), indexes.end_bound().cloned());
        // An action has several hundred bytes, and most are sends. So only the others are moved.
        for action in &mut outbox.actions[indexes] {
            if let Action::Send { receiver, class, ref datagram } = *action {
                let bytes = &outbox.bytes[datagram.clone()];
                self.transmit_datagram(Datagram { sender: process, receiver, class, bytes }, environment);
                continue;
            }
            let instance = &mut self.instances[process.get_index()];
            match mem::replace(action, Action::SyncLog { id: 0 }) {
                Action::Send { .. } => unreachable!("a send is performed in place"),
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
                Action::Journal(_) | Action::JournalChain(_) => unreachable!("the gateway's core takes its writes"),
            }
        }
        outbox.actions.drain(indexes);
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
            // A commit that takes no time releases its datagrams in the same step.
            let was_empty = instance.outbox.actions.is_empty();
            self.finish_fsync(process, environment);
            if was_empty && !self.get_instance(process).outbox.actions.is_empty() {
                self.perform_actions(process, .., environment);
            }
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

    fn finish_fsync(&mut self, process: Process, environment: &mut impl Environment) {
        let instance = &mut self.instances[process.get_index()];
        let Some(fsync) = instance.disk.finish_fsync(self.now_ns) else { return };
        if process == Process::GATEWAY {
            self.apply_transactions(fsync.writes, environment);
        }
        let duration_ns = fsync.end_ns - fsync.start_ns;
        if duration_ns >= FRAME_NS {
            self.record_event(process, Event::SlowSync { duration_us: duration_ns as u64 / 1000 }, environment);
        }
    }

    fn transmit_datagram(&mut self, datagram: Datagram, environment: &mut impl Environment) {
        environment.transmit_datagram(self.now_ns, datagram, |datagram, arrival_ns| {
            self.deliver_datagram(datagram, arrival_ns)
        });
    }
}
