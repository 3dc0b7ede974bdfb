//! The replies to a submission that may have been stored, with a mock in place of the driver.

use gerrow_api::CommandRequest;
use gerrow_gateway_core::operation::{Operation, Reply, SlotPolicy, SubmitRequest};
use gerrow_journal::inbox::{Withdrawal, create_inbox};
use gerrow_journal::read_unix_time_ms;
use gerrow_journal::replication::{Membership, start_replica};
use gerrow_journal::test_support::{create_journal, fill_journal};
use gerrow_record::CommandState;

use super::*;
use crate::operators::Operator;

/// `None` makes the driver drop the request.
type MockReply = Option<Result<Reply, ApiError>>;

/// Submits a command while every reader is busy.
fn submit_with_replies(create_replies: fn(Command) -> Vec<MockReply>) -> ApiError {
    let (directory, mut writer, reader) = create_journal();
    fill_journal(&mut writer, 1);
    let stored = reader.begin_read().unwrap().list_changes(0, 1).unwrap().remove(0);
    let (spec, (driver, inbox)) = (stored.get_spec(), create_inbox().unwrap());
    let mut replies = create_replies(Command { state: CommandState::Sent, ..stored }).into_iter();
    std::thread::spawn(move || {
        for input in inbox.queue {
            if let Input::Request { request, .. } = input {
                let _ = replies.next().flatten().map(|reply| request.reply.send(reply).is_ok());
            }
        }
    });
    let (group, _threads) = start_replica(Membership::default(), writer, driver).unwrap();
    let (law, status) = (
        gerrow_law::create_reference_law().get_description().clone(),
        gerrow_gateway_core::test_support::create_healthy_status(),
    );
    let gateway =
        Gateway::new(0..1, std::iter::once((0, status)), Default::default(), law, directory.path().into(), group);
    gateway.0.write_permits.forget_permits(usize::MAX);
    let request = CommandRequest {
        id: spec.id.to_string(),
        action: spec.action.to_string(),
        value: spec.format_value(),
        ..Default::default()
    };
    let operation = Operation::Submit(SubmitRequest::parse(0, &request).unwrap());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        gateway.0.group.view.clone().wait_for(|view| view.leader.is_some()).await.unwrap();
        assert_eq!(gateway.get_value::<u8>("operators/tokens").await, Ok(None));
        // Bug 1013: a stream's pages use no reader that a command needs.
        assert_eq!(gateway.list_updates(StreamId::default()).await.unwrap().1.len(), 1);
        gateway.write_command(operation, &Default::default()).await.unwrap_err()
    })
}

fn is_unknown_result(error: &ApiError) -> bool {
    matches!(error, ApiError::Unavailable(message) if message.contains("the result is unknown"))
}

async fn submit_command(
    gateway: &Gateway,
    request: &CommandRequest,
    operator: &Operator,
    slot_policy: SlotPolicy,
) -> Result<Command, ApiError> {
    let request = SubmitRequest { slot_policy, ..SubmitRequest::parse(0, request)? };
    let watched =
        gateway.submit_request(request, operator, tokio::time::Instant::now(), &Withdrawal::default()).await?;
    Ok(gateway.follow_command(watched, Duration::ZERO).await)
}

#[test]
fn stored_submission_gets_no_429_while_the_readers_are_busy() {
    let error = submit_with_replies(|command| vec![Some(Ok(Reply::Found(command)))]);
    assert!(is_unknown_result(&error), "{error:?}");
}

#[test]
fn submission_gets_429_only_if_no_earlier_call_can_still_store_it() {
    let error = submit_with_replies(|_| vec![None, Some(Err(ApiError::Overloaded(String::new())))]);
    assert!(is_unknown_result(&error), "{error:?}");
    let error = submit_with_replies(|_| vec![Some(Err(ApiError::Overloaded(String::new())))]);
    assert_eq!(error, ApiError::Overloaded(String::new()));
}

#[test]
fn submission_is_not_dated_before_the_replica_has_the_common_clock() {
    let ((directory, writer, _reader), (driver, _inbox)) = (create_journal(), create_inbox().unwrap());
    let (mut group, _threads) = start_replica(Membership::default(), writer, driver).unwrap();
    let view = tokio::sync::watch::Sender::new(group.view.borrow().create_before_clock_readings());
    group.view = view.subscribe();
    let law = gerrow_law::create_reference_law().get_description().clone();
    let gateway = Gateway::new(0..1, std::iter::empty(), Default::default(), law, directory.path().into(), group);
    // To a clock that is a minute behind, a timely request is ahead.
    let body =
        serde_json::json!({"id": "cut", "action": "cut-fuel-valve", "issued_at_ms": read_unix_time_ms() + 60_000});
    let (request, operator) = (
        serde_json::from_value(body).unwrap(),
        Operator { name: "day".into(), rights: crate::operators::Rights::Hazardous },
    );
    let submission = submit_command(&gateway, &request, &operator, SlotPolicy::Reject);
    let result = tokio::runtime::Runtime::new().unwrap().block_on(submission);
    assert!(matches!(result, Err(ApiError::Unavailable(_))), "{result:?}");
}

/// Bug 1067. The driver's reply is that for a command whose first cancellation has lost its race.
#[test]
fn repeated_cancellation_of_an_executed_command_gets_409() {
    let ((directory, mut writer, reader), (driver, inbox)) = (create_journal(), create_inbox().unwrap());
    fill_journal(&mut writer, 1);
    let stored = reader.begin_read().unwrap().list_changes(0, 1).unwrap().remove(0);
    let id = stored.id.clone();
    std::thread::spawn(move || {
        for input in inbox.queue {
            if let Input::Request { request, .. } = input {
                let _ = request.reply.send(Ok(Reply::Found(Command { cancel_requested: true, ..stored.clone() })));
            }
        }
    });
    let (group, _threads) = start_replica(Membership::default(), writer, driver).unwrap();
    let law = gerrow_law::create_reference_law().get_description().clone();
    let gateway = Gateway::new(0..1, std::iter::empty(), Default::default(), law, directory.path().into(), group);
    let operator = Operator { name: "day".into(), rights: crate::operators::Rights::Hazardous };
    let result = tokio::runtime::Runtime::new().unwrap().block_on(async {
        gateway.0.group.view.clone().wait_for(|view| view.leader.is_some()).await.unwrap();
        gateway.cancel_command(&id, &operator).await
    });
    assert!(matches!(result, Err(ApiError::Conflict(_))), "{result:?}");
}
