//! The commands of a port's clients, from their arrival to their acknowledgement.
//!
//! A `COMMAND_ACK` names only the `MAV_CMD`, so a client matches it to a command by order alone.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use mavlink::dialects::common::MavResult;

use super::request::Request;

/// How long after its reply a command is remembered.
pub const RETRANSMISSION_WINDOW: Duration = Duration::from_secs(5);
/// The sequence number of a frame wraps at 256, so it identifies a duplicate among a caller's last commands only.
const MAX_DUPLICATE_DISTANCE: usize = 16;
const MAX_TRANSACTIONS: usize = 4096;
/// Four times what executes within the window. It leaves room for a fuel cut, which is another caller.
const MAX_CALLER_TRANSACTIONS: usize = 1024;

/// What an acknowledgement must name to reach the call that waits for it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Caller {
    pub address: SocketAddr,
    pub system_id: u8,
    pub component_id: u8,
    /// The number of the `MAV_CMD`, which may be of another dialect.
    pub command: u16,
}

/// One received `COMMAND_LONG` or `COMMAND_INT`.
#[derive(Clone, Copy)]
pub struct Call {
    pub caller: Caller,
    /// `None` if it is invalid.
    pub request: Option<Request>,
    pub sequence: u8,
    /// Above 0 in a retransmission. `COMMAND_INT` has none, and MAVSDK leaves it at 0.
    pub confirmation: u8,
    pub arrival_time: SystemTime,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Reply {
    /// `None` if the outcome is unknown: every failure result would tell the operator that it did not happen.
    pub result: Option<MavResult>,
    pub text: String,
}

impl Reply {
    pub fn new(result: MavResult, text: impl Into<String>) -> Self {
        Self { result: Some(result), text: text.into() }
    }
}

/// What to do with a call.
#[derive(Debug, PartialEq)]
pub enum Disposition {
    Execute,
    /// An acknowledgement that its sender has not yet seen answers it, or the table is full and it will be retried.
    Ignore,
    Answer(Reply),
}

struct Transaction {
    number: u64,
    call: Call,
    reply: Option<Reply>,
    reply_time: Option<SystemTime>,
    /// It waited behind a command that got no acknowledgement, for which the client would take its own.
    follows_unknown: bool,
}

#[derive(Default)]
pub struct Transactions {
    /// Oldest first.
    entries: Vec<Transaction>,
    last_number: u64,
}

impl Transactions {
    pub fn classify_call(&mut self, call: &Call) -> Disposition {
        self.entries
            .retain(|entry| entry.reply_time.is_none_or(|time| call.arrival_time < time + RETRANSMISSION_WINDOW));
        let earlier = self.entries.iter().rev().filter(|entry| entry.call.caller == call.caller);
        if self.entries.len() >= MAX_TRANSACTIONS || earlier.clone().count() >= MAX_CALLER_TRANSACTIONS {
            return Disposition::Ignore;
        }
        let mut candidates = earlier.take(MAX_DUPLICATE_DISTANCE).enumerate().filter(|_| call.request.is_some());
        let Some((distance, original)) = candidates.find(|(_, entry)| entry.call.request == call.request) else {
            return Disposition::Execute;
        };
        if distance == 0 && original.reply_time.is_none_or(|time| call.arrival_time < time) {
            return Disposition::Ignore;
        }
        // The other requests have the same command ID each time. The third of the setpoints A, B, A is a new command.
        let is_repeat = call.confirmation > 0 || call.sequence == original.call.sequence;
        if !is_repeat || !matches!(call.request, Some(Request::Setpoint { .. })) {
            return Disposition::Execute;
        }
        match &original.reply {
            Some(reply) if distance == 0 => Disposition::Answer(reply.clone()),
            _ if call.sequence == original.call.sequence || original.reply_time.is_none() => Disposition::Ignore,
            // It repeats either the first A, which must not undo B, or a lost second A, which has not executed.
            _ => Disposition::Answer(Reply::new(
                MavResult::MAV_RESULT_TEMPORARILY_REJECTED,
                "a later command superseded it; send it again with confirmation 0",
            )),
        }
    }

    /// Returns the number by which the transaction is finished.
    pub fn start_transaction(&mut self, call: Call) -> u64 {
        self.last_number += 1;
        let number = self.last_number;
        self.entries.push(Transaction { number, call, reply: None, reply_time: None, follows_unknown: false });
        number
    }

    /// Returns the replies that can now be sent, in order.
    pub fn finish_transaction(&mut self, number: u64, reply: Reply, now: SystemTime) -> Vec<(Caller, Reply)> {
        let Some(finished) = self.entries.iter_mut().rfind(|entry| entry.number == number) else { return Vec::new() };
        finished.reply = Some(reply);
        let caller = finished.call.caller;
        let (mut replies, mut is_blocked, mut has_unknown) = (Vec::new(), false, false);
        for entry in self.entries.iter_mut().filter(|entry| entry.call.caller == caller && entry.reply_time.is_none()) {
            entry.follows_unknown |= has_unknown;
            is_blocked |= entry.reply.is_none();
            if let Some(Reply { result, text }) = entry.reply.clone().filter(|_| !is_blocked) {
                entry.reply_time = Some(now);
                has_unknown |= result.is_none();
                replies.push((caller, Reply { result: result.filter(|_| !entry.follows_unknown), text }));
            }
        }
        replies
    }
}

#[cfg(test)]
mod tests {
    use gerrow_record::CommandAction;

    use super::*;

    const ACCEPTED: MavResult = MavResult::MAV_RESULT_ACCEPTED;

    fn create_time(time_ms: u8) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms.into())
    }

    /// The frame with the number `sequence` arrives at that millisecond.
    fn create_call(value: f32, sequence: u8, confirmation: u8) -> Call {
        Call {
            caller: Caller { address: ([127, 0, 0, 1], 1).into(), system_id: 255, component_id: 0, command: 186 },
            request: Some(Request::Setpoint { action: CommandAction::SetAltitude, value }),
            sequence,
            confirmation,
            arrival_time: create_time(sequence),
        }
    }

    #[test]
    fn retransmission_neither_executes_again_nor_undoes_a_later_command() {
        let (mut transactions, accepted) = (Transactions::default(), Reply::new(ACCEPTED, ""));
        let number = transactions.start_transaction(create_call(3100.0, 0, 0));
        assert_eq!(transactions.classify_call(&create_call(3100.0, 1, 0)), Disposition::Ignore);
        transactions.finish_transaction(number, accepted.clone(), create_time(10));
        assert_eq!(transactions.classify_call(&create_call(3100.0, 9, 0)), Disposition::Ignore);
        assert_eq!(transactions.classify_call(&create_call(3100.0, 11, 1)), Disposition::Answer(accepted));

        transactions.start_transaction(create_call(3200.0, 12, 0));
        let duplicate = Call { sequence: 0, ..create_call(3100.0, 13, 0) };
        assert_eq!(transactions.classify_call(&duplicate), Disposition::Ignore);
        let Disposition::Answer(reply) = transactions.classify_call(&create_call(3100.0, 14, 2)) else { panic!() };
        assert_eq!(reply.result, Some(MavResult::MAV_RESULT_TEMPORARILY_REJECTED));
        assert_eq!(transactions.classify_call(&create_call(3100.0, 15, 0)), Disposition::Execute);
        assert_eq!(transactions.classify_call(&create_call(3300.0, 16, 1)), Disposition::Execute);
    }

    #[test]
    fn acknowledgement_is_never_taken_for_that_of_an_earlier_unknown_command() {
        let mut transactions = Transactions::default();
        let [first, second] = [3100.0, 3200.0].map(|value| transactions.start_transaction(create_call(value, 0, 0)));
        transactions.finish_transaction(first, Reply { result: None, text: "unknown".into() }, create_time(1));
        let replies = transactions.finish_transaction(second, Reply::new(ACCEPTED, "executed"), create_time(2));
        assert_eq!(replies[0].1, Reply { result: None, text: "executed".into() });
    }
}
