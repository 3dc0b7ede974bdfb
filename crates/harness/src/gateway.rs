//! The host of the gateway's core under virtual time. Three replicas are one disk, and each transaction is one write to it.

use std::borrow::{Borrow, BorrowMut};
use std::ops::Range;
use std::rc::Rc;

use gerrow_gateway_core::Time;
use gerrow_gateway_core::events::AlertLatch;
use gerrow_gateway_core::leader::{Context, Leader, LeaderConfig, Output, UplinkNode};
use gerrow_law::LawDescription;
use gerrow_protocol::node::{Node, Outbox, Wakeup};
use gerrow_record::Process;
use gerrow_uplink::{JournalId, JournalIdentity, JournalSummary, Uplink};

use crate::client::RequestId;
use crate::disk::Write;
use crate::journal::{create_applied, list_writes};
use crate::{Environment, HarnessNode, StateMachine, World};

/// The gateway's node as the core sees it. The core runs on virtual time, and the node on its host's clock.
struct GatewayNode<'a, N> {
    node: &'a mut N,
    host_ns: i64,
    local_ns: i64,
}

impl<N: HarnessNode> Node for GatewayNode<'_, N> {
    fn handle_datagram(&mut self, _: i64, datagram: &[u8], outbox: &mut Outbox) {
        self.node.handle_datagram(self.host_ns, datagram, outbox);
    }

    fn poll(&mut self, now_ns: i64, outbox: &mut Outbox) -> Wakeup {
        let wakeup = self.node.poll(self.host_ns, outbox);
        assert!(wakeup.deadline_ns > self.host_ns, "the gateway returned a deadline that is not after now_ns");
        Wakeup { deadline_ns: wakeup.deadline_ns.saturating_sub(self.host_ns).saturating_add(now_ns), ..wakeup }
    }
}

impl<N: HarnessNode> Borrow<Uplink> for GatewayNode<'_, N> {
    fn borrow(&self) -> &Uplink {
        let StateMachine::Gateway(uplink) = self.node.borrow_state_machine() else { unreachable!("it is the gateway") };
        uplink
    }
}

impl<N: HarnessNode> BorrowMut<Uplink> for GatewayNode<'_, N> {
    fn borrow_mut(&mut self) -> &mut Uplink {
        self.node.get_state_machine(self.host_ns).0.get_uplink().expect("it is the gateway")
    }
}

impl<N: HarnessNode> UplinkNode for GatewayNode<'_, N> {
    fn convert_to_local_ns(&self, _: i64) -> i64 {
        self.local_ns
    }
}

impl<N: HarnessNode> World<N> {
    /// Reads the gateway's disk and creates its core. Returns the summary from which its node starts.
    pub(super) fn begin_leadership(&mut self) -> JournalSummary {
        let instance = self.get_instance(Process::GATEWAY);
        let (disk, epoch) = (&instance.disk, self.journal_generation.unwrap_or(instance.boot_count.into()));
        let lineage = disk.loss_count << u32::BITS;
        let identity = JournalIdentity { journal_id: JournalId(lineage | epoch), lineage_id: JournalId(lineage) };
        let mut journal = self.journal.create_empty_successor();
        for write in disk.iter_journal_writes(0..disk.count_writes()) {
            journal.apply_write(write);
        }
        let LawDescription { envelope, initial_settings, .. } = *self.config.law.get_description();
        let summary = JournalSummary {
            envelope: Some((envelope, initial_settings)),
            ..journal.create_summary(identity, self.read_gateway_unix_ms())
        };
        let (journal_id, epoch_start_ns) =
            self.epoch.filter(|epoch| epoch.0 == identity.journal_id).unwrap_or((identity.journal_id, self.now_ns));
        let config = LeaderConfig { journal_id, epoch_start_ns, envelope, initial_settings, random_seed: 0 };
        let mut leader = Leader::new(config, None);
        leader.add_aircraft(0, 0, &summary, AlertLatch::new(0, None));
        (self.leader, self.journal, self.epoch) =
            (Some(Rc::new(leader)), Rc::new(journal), Some((journal_id, epoch_start_ns)));
        summary
    }

    /// Passes the waiting datagrams and requests to the core, and lets it do all that is due. Returns its next deadline.
    pub(super) fn poll_gateway(&mut self, environment: &mut impl Environment) -> i64 {
        let (now_ns, mut datagrams) = (self.now_ns, Vec::new());
        let instance = self.get_instance_mut(Process::GATEWAY);
        instance.wakes_on_background = true;
        instance.inbox.drain_datagrams(now_ns, |_, _, bytes| datagrams.push(bytes.to_vec()));
        self.call_leader(environment, |leader, context| {
            datagrams.iter().for_each(|datagram| leader.handle_datagram(context, 0, datagram));
            leader.request_poll(0, context.now);
        });
        loop {
            let (now, leader) = (self.read_gateway_time(), self.leader.as_deref().expect("the gateway has started"));
            if self.client.get_deadline_ns(leader, &self.journal).is_some_and(|deadline_ns| deadline_ns <= now_ns) {
                let (client, journal) = (Rc::make_mut(&mut self.client), Rc::make_mut(&mut self.journal));
                let Some((id, operation, event)) = client.take_request(leader, journal, now) else { continue };
                event.into_iter().for_each(|event| self.record_event(Process::CLIENT, event, environment));
                self.call_leader(environment, |leader, context| leader.handle_request(context, operation, id));
            } else if leader.get_deadline_ns() <= now_ns {
                let transaction = self.call_leader(environment, |leader, context| {
                    leader.poll(context);
                    leader.start_commit(context.now)
                });
                let disk = &mut self.get_instance_mut(Process::GATEWAY).disk;
                transaction
                    .into_iter()
                    .for_each(|transaction| disk.push_write(Write::Journal(list_writes(transaction))));
            } else {
                return self.get_gateway_deadline_ns();
            }
        }
    }

    fn get_gateway_deadline_ns(&self) -> i64 {
        let leader = self.leader.as_deref().expect("the gateway has started");
        leader.get_deadline_ns().min(self.client.get_deadline_ns(leader, &self.journal).unwrap_or(i64::MAX))
    }

    /// Applies the transactions that have become durable, and shows their rows to the client as the event stream would.
    pub(super) fn apply_transactions(&mut self, indexes: Range<usize>, environment: &mut impl Environment) {
        for index in indexes {
            let writes = self.instances[Process::GATEWAY.get_index()].disk.iter_journal_writes(index..index + 1);
            let journal = Rc::make_mut(&mut self.journal);
            let records = Vec::from_iter(writes.filter_map(|write| journal.apply_write(write)).cloned());
            for record in &records {
                environment.observe_record(record);
                if let Some(event) = Rc::make_mut(&mut self.client).observe_record(record) {
                    self.record_event(Process::CLIENT, event, environment);
                }
            }
            self.call_leader(environment, |leader, context| leader.handle_commit(context, &create_applied(records)));
        }
        let deadline_ns = self.get_gateway_deadline_ns().max(self.now_ns);
        let instance = self.get_instance_mut(Process::GATEWAY);
        instance.deadline_ns = instance.deadline_ns.min(Some(deadline_ns));
    }

    fn read_gateway_time(&self) -> Time {
        Time { monotonic_ns: self.now_ns, unix_us: self.read_gateway_unix_ms() * 1000 }
    }

    /// Runs `call`, passes its replies to the client, and leaves its other outputs in the gateway's outbox.
    fn call_leader<T>(
        &mut self,
        environment: &mut impl Environment,
        call: impl FnOnce(&mut Leader<RequestId>, &mut Context<GatewayNode<N>>) -> T,
    ) -> T {
        let (now, instance) = (self.read_gateway_time(), &mut self.instances[Process::GATEWAY.get_index()]);
        let host_ns = instance.read_clock_ns(self.now_ns);
        let (leader, node) = self.leader.as_mut().zip(instance.node.as_mut()).expect("the gateway has started");
        let (leader, local_ns) = (Rc::make_mut(leader), node.get_state_machine(host_ns).1);
        let nodes = &mut [GatewayNode { node, host_ns, local_ns }];
        let (result, mut events) = (call(leader, &mut Context { now, nodes, journal: &*self.journal }), Vec::new());
        while let Some(output) = leader.pop_output() {
            match output {
                Output::Send(datagram) => {
                    instance.outbox.send_datagram(datagram.receiver, datagram.class, &datagram.bytes)
                }
                Output::Record { event, .. } => instance.outbox.record_event(event),
                Output::Reply(id, result) => {
                    events.extend(Rc::make_mut(&mut self.client).handle_reply(id, result, self.now_ns))
                }
            }
        }
        events.into_iter().for_each(|event| self.record_event(Process::CLIENT, event, environment));
        result
    }
}
