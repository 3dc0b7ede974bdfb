//! A service without sockets or ticks, whose queues the test reads.

use gerrow_gateway_core::operation::Operation;
use tokio::sync::mpsc::Receiver;

use super::*;
use crate::inbox::{Inbox, Withdrawal, create_inbox};

const PEER_INDEX: usize = 1;
const OPERATION: Operation = Operation::GetRecovery { aircraft: None };

/// Returns the service of replica 0, its driver's inbox, and its messages to [`PEER_INDEX`].
fn create_service(leader_index: usize) -> (Service, Inbox, Receiver<PeerMessage>) {
    let ((driver, inbox), (transport, messages)) = (create_inbox().unwrap(), Transport::create_unconnected(PEER_INDEX));
    let links = Links {
        membership: Arc::default(),
        transport: Arc::new(transport),
        jobs: mpsc::channel().0,
        driver,
        view: watch::Sender::new(GroupView::new(3, 0)),
        lease_end_ns: Arc::default(),
    };
    let config = ReplicaConfig { index: 0, replica_count: 3, retained_bytes: 0, is_replacement: false };
    let leader = Some(Leader { index: leader_index, term: 1 });
    (Service { leader, ..Service::new(config, StoredLog::default(), links) }, inbox, messages)
}

/// Returns the receiver of the reply.
fn forward_call(service: &mut Service, withdrawal: &Withdrawal) -> impl Sized + use<> {
    let (reply, result) = oneshot::channel();
    let request = Request { operation: OPERATION, reply, withdrawal: withdrawal.clone() };
    service.handle_batch(&mut vec![Event::Call { leader: service.leader.unwrap(), request }]);
    result
}

/// Bug 1002.
#[test]
fn withdrawal_precedes_every_later_call_and_follows_a_reconnection() {
    let causes: [fn(&mut Service, &Withdrawal); 2] =
        [|_, withdrawal| withdrawal.set_flag(), |service, _| service.handle_event(Event::Connected(PEER_INDEX))];
    for cause_withdrawal in causes {
        let ((mut service, _inbox, mut messages), withdrawal) = (create_service(PEER_INDEX), Withdrawal::default());
        let _result = forward_call(&mut service, &withdrawal);
        let Ok(PeerMessage::Call { id: call_id, .. }) = messages.try_recv() else { panic!("expected a call") };
        cause_withdrawal(&mut service, &withdrawal);
        forward_call(&mut service, &Withdrawal::default());
        assert!(matches!(messages.try_recv(), Ok(PeerMessage::Withdrawal { id }) if id == call_id));
        assert!(matches!(messages.try_recv(), Ok(PeerMessage::Call { .. })));
    }
}

/// Bug 1002.
#[tokio::test]
async fn leader_withdraws_the_calls_of_a_connection_that_has_ended() {
    for event in [Event::Disconnected(PEER_INDEX), Event::Connected(PEER_INDEX)] {
        let (mut service, inbox, mut messages) = create_service(0);
        let [request, other_request] = [PEER_INDEX, 2].map(|sender| {
            service.handle_message(sender, PeerMessage::Call { id: 7, term: 1, operation: OPERATION }, 0);
            let Ok(Input::Request { request, .. }) = inbox.queue.try_recv() else { panic!("expected a request") };
            request
        });
        service.handle_event(event);
        assert_eq!((request.withdrawal.is_set(), other_request.withdrawal.is_set()), (true, false));
        // A follower whose client still waits must repeat the call, and not pass on this refusal.
        let _ = request.reply.send(Err(Withdrawal::describe_refusal()));
        assert!(matches!(messages.recv().await, Some(PeerMessage::Reply { id: 7, result: None })));
    }
}
