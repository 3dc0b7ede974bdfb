//! The wrapper that makes a state machine faulty.

use std::borrow::{Borrow, BorrowMut};
use std::mem;
use std::sync::Arc;

use gerrow_law::Law;
use gerrow_protocol::WorkingSet;
use gerrow_protocol::config::NodeConfig;
use gerrow_protocol::keys::KeyRing;
use gerrow_protocol::message::Condition;
use gerrow_protocol::node::{Action, DiscreteReply, LogReply, Node, Outbox, SurfaceReport, Wakeup};
use gerrow_protocol::wire::peek_header;
use gerrow_record::Process;
use rand::SeedableRng;

use super::byzantine::{Adversary, FaultyLaw};
use super::clock::SkewedClock;
use super::counters::Counters;
use super::link::Links;
use super::trigger::Trigger;
use super::{CommandTrigger, FaultState, Generator};

/// A node under the faults of a [`FaultState`]. Its behaviour is a pure function of the seed and the calls.
///
/// The driver passes host time, and the inner node sees local time, which clock faults alter.
pub struct FaultyNode<N> {
    inner: N,
    state: FaultState,
    clock: SkewedClock,
    /// Boxed, so that a healthy process does not touch its memory.
    adversary: Option<Box<Adversary>>,
    /// On the local clock; `None` unless the adversary is lying or still holds a late message.
    adversary_deadline_ns: Option<i64>,
    trigger: Trigger,
    links: Links,
    counters: Counters,
}

impl<N: Node> FaultyNode<N> {
    /// Wraps a node that never lies, such as the gateway's. `seed` should differ for each process and boot.
    pub fn new(inner: N, process: Process, seed: u64) -> Self {
        Self {
            inner,
            state: FaultState::default(),
            clock: SkewedClock::default(),
            adversary: None,
            adversary_deadline_ns: None,
            trigger: Trigger::default(),
            links: Links::new(process, Generator::seed_from_u64(seed)),
            counters: Counters::default(),
        }
    }

    /// Wraps the node that `build_node` returns, with access to its keys and its law for the Byzantine modes.
    pub fn new_onboard(
        config: NodeConfig,
        law: Arc<dyn Law>,
        seed: u64,
        build_node: impl FnOnce(NodeConfig, Arc<dyn Law>) -> N,
    ) -> Self {
        let process = config.keys.get_process();
        let law = Arc::new(FaultyLaw::new(law));
        let adversary = Adversary::new(&config, law.clone(), Generator::seed_from_u64(!seed));
        Self { adversary: Some(Box::new(adversary)), ..Self::new(build_node(config, law), process, seed) }
    }

    /// Replaces the faults. A clock fault moves the node's deadline, so poll it afterwards.
    pub fn set_fault_state(&mut self, host_ns: i64, state: FaultState) {
        let previous = mem::replace(&mut self.state, state);
        if previous.clock_faults != self.state.clock_faults {
            self.clock.replace_faults(host_ns, &previous.clock_faults, &self.state.clock_faults);
        }
    }

    pub fn get_fault_state(&self) -> &FaultState {
        &self.state
    }

    /// Returns the `now_ns` for a direct call of the inner node.
    pub fn convert_to_local_ns(&self, host_ns: i64) -> i64 {
        self.clock.convert_to_local_ns(host_ns)
    }

    /// Returns the trigger that has fired. The driver calls this after it has performed the outbox, and then applies
    /// the signal at once. Until then the node emits nothing more; afterwards it continues from the trigger point.
    pub fn take_fired_trigger(&mut self) -> Option<CommandTrigger> {
        self.trigger.fired.take()
    }

    /// Runs `call` at local time, and passes the actions that it adds through the faults.
    fn call_inner<T>(
        &mut self,
        host_ns: i64,
        received: Option<&[u8]>,
        outbox: &mut Outbox,
        call: impl FnOnce(&mut N, i64, &mut Outbox) -> T,
    ) -> T {
        let local_ns = self.clock.convert_to_local_ns(host_ns);
        let first_index = outbox.actions.len();
        self.trigger.resume_actions(local_ns, outbox);
        let is_active = self.state.byzantine.is_some() || self.adversary_deadline_ns.is_some();
        let mut adversary = self.adversary.as_deref_mut().filter(|_| is_active);
        if let Some(adversary) = &mut adversary {
            adversary.update_mode(local_ns, self.state.byzantine);
        }
        let inner_index = outbox.actions.len();
        let result = call(&mut self.inner, local_ns, outbox);
        for action in &mut outbox.actions[inner_index..] {
            if let Action::Actuate(actuation) = action
                && let Some(deadline_ns) = actuation.get_deadline_mut()
            {
                *deadline_ns = self.clock.convert_deadline_ns(host_ns, *deadline_ns) - 1;
            }
        }
        if let Some(adversary) = adversary {
            adversary.rewrite_actions(inner_index, outbox);
            if let Some(datagram) = received {
                adversary.observe_datagram(datagram, outbox);
            }
            self.adversary_deadline_ns = adversary.poll_timers(outbox);
            adversary.count_alterations(&mut self.counters);
        }
        if outbox.actions.len() > first_index {
            let has_fired = self.trigger.cut_actions(local_ns, self.state.trigger, inner_index, outbox);
            self.links.filter_actions(host_ns, &self.state, first_index, outbox, &mut self.counters);
            if has_fired {
                self.counters.flush_counts(outbox);
            }
        }
        result
    }
}

impl<N: Node> Node for FaultyNode<N> {
    fn handle_datagram(&mut self, host_ns: i64, datagram: &[u8], outbox: &mut Outbox) {
        self.handle_queued_datagram(host_ns, None, datagram, outbox);
    }

    fn handle_queued_datagram(&mut self, host_ns: i64, queued_ns: Option<i64>, datagram: &[u8], outbox: &mut Outbox) {
        let blocked = self.state.blocked_senders;
        if !blocked.is_empty() && peek_header(datagram).is_some_and(|header| blocked.has_any(header.sender)) {
            self.counters.dropped_datagrams += 1;
            return;
        }
        self.call_inner(host_ns, Some(datagram), outbox, |inner, local_ns, outbox| {
            inner.handle_queued_datagram(local_ns, queued_ns, datagram, outbox)
        });
    }

    fn handle_surface_report(&mut self, host_ns: i64, report: &SurfaceReport, outbox: &mut Outbox) {
        self.call_inner(host_ns, None, outbox, |inner, local_ns, outbox| {
            inner.handle_surface_report(local_ns, report, outbox)
        });
    }

    fn handle_log_reply(&mut self, host_ns: i64, reply: LogReply, outbox: &mut Outbox) {
        self.call_inner(host_ns, None, outbox, |inner, local_ns, outbox| {
            inner.handle_log_reply(local_ns, reply, outbox)
        });
    }

    fn handle_device_reply(&mut self, host_ns: i64, reply: DiscreteReply, outbox: &mut Outbox) {
        self.call_inner(host_ns, None, outbox, |inner, local_ns, outbox| {
            inner.handle_device_reply(local_ns, reply, outbox)
        });
    }

    fn set_condition(&mut self, condition: Condition, is_active: bool) {
        self.inner.set_condition(condition, is_active);
    }

    fn list_working_set(&self, set: &mut WorkingSet) {
        set.add_other_fields(self, &self.inner);
        self.inner.list_working_set(set);
    }

    fn replace_keys(&mut self, keys: &KeyRing) {
        self.inner.replace_keys(keys);
        self.adversary.iter_mut().for_each(|adversary| adversary.replace_keys(keys));
    }

    fn poll(&mut self, host_ns: i64, outbox: &mut Outbox) -> Wakeup {
        let wakeup = self.call_inner(host_ns, None, outbox, N::poll);
        let local_deadline_ns = wakeup.deadline_ns.min(self.adversary_deadline_ns.unwrap_or(i64::MAX));
        let mut deadline_ns = self.clock.convert_deadline_ns(host_ns, local_deadline_ns);
        self.links.delayed.release_due(host_ns, outbox);
        deadline_ns = deadline_ns.min(self.links.delayed.get_deadline_ns().unwrap_or(i64::MAX));
        if self.trigger.fired.is_some() {
            deadline_ns = host_ns + 1;
        }
        self.counters.flush_if_due(host_ns, outbox);
        Wakeup { deadline_ns, on_background: wakeup.on_background || self.state.byzantine.is_some() }
    }

    fn shut_down(&mut self, host_ns: i64, outbox: &mut Outbox) {
        self.state.trigger = None;
        self.trigger.fired = None;
        self.call_inner(host_ns, None, outbox, N::shut_down);
        self.counters.flush_counts(outbox);
    }
}

impl<N> Borrow<N> for FaultyNode<N> {
    fn borrow(&self) -> &N {
        &self.inner
    }
}

impl<N> BorrowMut<N> for FaultyNode<N> {
    fn borrow_mut(&mut self) -> &mut N {
        &mut self.inner
    }
}
