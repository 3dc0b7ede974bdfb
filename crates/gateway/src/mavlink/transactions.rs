//! The commands of a port's clients, from their arrival to their acknowledgement.
//!
//! A `COMMAND_ACK` names only the `MAV_CMD`, so a client matches it to a command by order alone.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::SystemTime;

use mavlink::dialects::common::{MavCmd, MavResult};

use super::calls::{Frame, ReceivedFuelCut};
use super::request::is_setpoint_command;
use super::socket::read_common_time;

/// Of one `MAV_CMD`, so that no flood of others leaves a fuel cut without a slot.
const MAX_SETPOINT_TRANSACTIONS: usize = 4096;
/// Fewer, since a fuel cut's frame is committed after these.
const MAX_OTHER_TRANSACTIONS: usize = 256;
/// One caller gets this fraction of the slots.
const CALLER_SHARE_DIVISOR: usize = 4;
const MAX_ACKNOWLEDGED_COUNT: usize = 64;
const MAX_FUEL_CUT_SENDER_COUNT: usize = 64;

/// What an acknowledgement must name to reach the call that waits for it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Caller {
    pub address: SocketAddr,
    pub system_id: u8,
    pub component_id: u8,
    /// The number of the `MAV_CMD`, which may be of another dialect.
    pub command: u16,
}

impl Caller {
    pub fn format_sender(&self) -> String {
        format!("{}/{}", self.system_id, self.component_id)
    }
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

struct Transaction {
    number: u64,
    caller: Caller,
    digest: u64,
    is_finished: bool,
    reply: Option<Reply>,
    /// It waited behind a command that got no acknowledgement, for which the client would take its own.
    follows_unknown: bool,
}

struct SentAcknowledgement {
    caller: Caller,
    digest: u64,
    result: MavResult,
    time: SystemTime,
}

#[derive(Default)]
pub struct Transactions {
    /// Those whose reply has not been sent, oldest first.
    entries: Vec<Transaction>,
    /// The latest, newest first.
    acknowledged: VecDeque<SentAcknowledgement>,
    /// Each sender's latest fuel cut with `confirmation` 0, newest first.
    fuel_cuts: VecDeque<(Caller, ReceivedFuelCut)>,
    last_number: u64,
}

impl Transactions {
    /// Returns whether the caller's latest frame had `digest`, and its acknowledgement had not been sent at `time`.
    pub fn was_unacknowledged(&self, caller: Caller, digest: u64, time: SystemTime) -> bool {
        match self.entries.iter().rfind(|entry| entry.caller == caller) {
            Some(entry) => entry.digest == digest,
            None => self.find_latest_since(caller, time).is_some_and(|sent| sent.digest == digest),
        }
    }

    /// Returns the result of another call that has been sent since `time`. A caller that has not seen it, and has started
    /// the call with `digest` after a timeout, takes it for that one's.
    pub fn find_crossing_result(&self, caller: Caller, digest: u64, time: SystemTime) -> Option<MavResult> {
        self.find_latest_since(caller, time).filter(|sent| sent.digest != digest).map(|sent| sent.result)
    }

    fn find_latest_since(&self, caller: Caller, time: SystemTime) -> Option<&SentAcknowledgement> {
        let latest = self.acknowledged.iter().find(|sent| sent.caller == caller);
        latest.filter(|sent| (time..=read_common_time()).contains(&sent.time))
    }

    /// Stores `frame` if it is an unmarked fuel cut, and then returns its sender's previous one. A fuel re-arm is stored with
    /// the cut that it follows.
    pub fn replace_fuel_cut(&mut self, caller: Caller, frame: Frame) -> Option<ReceivedFuelCut> {
        let get_sender = |caller: Caller| (caller.system_id, caller.component_id);
        let index = self.fuel_cuts.iter().position(|&(other, _)| get_sender(other) == get_sender(caller));
        if let Some(index) = index.filter(|_| frame.rearmed_command == Some(MavCmd::MAV_CMD_USER_1 as u16)) {
            self.fuel_cuts[index].1.rearm_digest = Some(frame.digest);
        }
        if !frame.is_unmarked_fuel_cut() {
            return None;
        }
        let previous = index.and_then(|index| self.fuel_cuts.remove(index));
        self.fuel_cuts.push_front((caller, ReceivedFuelCut { frame, rearm_digest: None }));
        self.fuel_cuts.truncate(MAX_FUEL_CUT_SENDER_COUNT);
        previous.map(|(_, cut)| cut)
    }

    /// Returns the number by which the transaction is finished, or `None` if the table is full.
    pub fn start_transaction(&mut self, caller: Caller, digest: u64) -> Option<u64> {
        let limit =
            if is_setpoint_command(caller.command) { MAX_SETPOINT_TRANSACTIONS } else { MAX_OTHER_TRANSACTIONS };
        let others = self.entries.iter().filter(|entry| entry.caller.command == caller.command);
        if others.clone().count() >= limit
            || others.filter(|entry| entry.caller == caller).count() >= limit / CALLER_SHARE_DIVISOR
        {
            return None;
        }
        self.last_number += 1;
        let number = self.last_number;
        self.entries.push(Transaction {
            number,
            caller,
            digest,
            is_finished: false,
            reply: None,
            follows_unknown: false,
        });
        Some(number)
    }

    /// Returns the replies that can now be sent, in order. `reply` is `None` for a frame that another one's answers.
    pub fn finish_transaction(&mut self, number: u64, reply: Option<Reply>, now: SystemTime) -> Vec<(Caller, Reply)> {
        let Some(finished) = self.entries.iter_mut().rfind(|entry| entry.number == number) else { return Vec::new() };
        (finished.is_finished, finished.reply) = (true, reply);
        let (caller, mut replies) = (finished.caller, Vec::new());
        while let Some(index) = self.entries.iter().position(|entry| entry.caller == caller)
            && self.entries[index].is_finished
        {
            let Transaction { digest, reply, follows_unknown, .. } = self.entries.remove(index);
            let Some(Reply { result, text }) = reply else { continue };
            let result = result.filter(|_| !follows_unknown);
            // The frames with an equal digest that follow directly are its retransmissions, unless a re-arm can lie between.
            let mut is_retransmission = true;
            self.entries.retain_mut(|entry| {
                if entry.caller != caller {
                    return true;
                }
                is_retransmission &= entry.digest == digest;
                entry.follows_unknown |= result.is_none() && !follows_unknown && !is_retransmission;
                !(is_retransmission && result.is_some() && is_setpoint_command(caller.command))
            });
            if let Some(result) = result {
                self.acknowledged.push_front(SentAcknowledgement { caller, digest, result, time: now });
                self.acknowledged.truncate(MAX_ACKNOWLEDGED_COUNT);
            }
            replies.push((caller, Reply { result, text }));
        }
        replies
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ACCEPTED: MavResult = MavResult::MAV_RESULT_ACCEPTED;
    const NOW: SystemTime = SystemTime::UNIX_EPOCH;

    fn create_caller(port: u16, command: MavCmd) -> Caller {
        Caller { address: ([127, 0, 0, 1], port).into(), system_id: 255, component_id: 0, command: command as u16 }
    }

    #[test]
    fn acknowledgement_is_never_taken_for_that_of_an_earlier_unknown_command() {
        let (mut transactions, caller) = (Transactions::default(), create_caller(1, MavCmd::MAV_CMD_CONDITION_YAW));
        let [first, second] = [1, 2].map(|digest| transactions.start_transaction(caller, digest).unwrap());
        transactions.finish_transaction(first, Some(Reply { result: None, text: "unknown".into() }), NOW);
        let replies = transactions.finish_transaction(second, Some(Reply::new(ACCEPTED, "executed")), NOW);
        assert_eq!(replies[0].1, Reply { result: None, text: "executed".into() });
    }

    #[test]
    fn retransmission_is_acknowledged_only_if_its_original_is_not() {
        for result in [None, Some(ACCEPTED)] {
            let (mut transactions, caller) = (Transactions::default(), create_caller(1, MavCmd::MAV_CMD_CONDITION_YAW));
            let [first, second] = [1, 1].map(|digest| transactions.start_transaction(caller, digest).unwrap());
            let mut replies = transactions.finish_transaction(first, Some(Reply { result, text: String::new() }), NOW);
            replies.extend(transactions.finish_transaction(second, Some(Reply::new(ACCEPTED, "")), NOW));
            assert_eq!(replies.iter().filter(|(_, reply)| reply.result.is_some()).count(), 1);
        }
    }

    #[test]
    fn next_call_finds_only_a_result_that_it_has_crossed() {
        let (mut transactions, caller) = (Transactions::default(), create_caller(1, MavCmd::MAV_CMD_CONDITION_YAW));
        let number = transactions.start_transaction(caller, 1).unwrap();
        transactions.finish_transaction(number, Some(Reply::new(ACCEPTED, "")), NOW);
        let later = NOW + std::time::Duration::from_millis(1);
        let results = [(2, NOW), (1, NOW), (2, later)]
            .map(|(digest, time)| transactions.find_crossing_result(caller, digest, time));
        assert_eq!(results, [Some(ACCEPTED), None, None]);
    }

    #[test]
    fn equal_action_that_follows_keeps_its_acknowledgement() {
        let (mut transactions, caller) = (Transactions::default(), create_caller(1, MavCmd::MAV_CMD_USER_1));
        for number in [1, 1].map(|digest| transactions.start_transaction(caller, digest).unwrap()) {
            assert_eq!(transactions.finish_transaction(number, Some(Reply::new(ACCEPTED, "")), NOW).len(), 1);
        }
    }

    #[test]
    fn flood_of_other_commands_leaves_a_slot_for_a_fuel_cut() {
        let mut transactions = Transactions::default();
        for command in [MavCmd::MAV_CMD_CONDITION_YAW, MavCmd::MAV_CMD_DO_GRIPPER] {
            for port in 1..=5 {
                while transactions.start_transaction(create_caller(port, command), 0).is_some() {}
            }
        }
        assert_eq!(transactions.entries.len(), MAX_SETPOINT_TRANSACTIONS + MAX_OTHER_TRANSACTIONS);
        assert!(transactions.start_transaction(create_caller(1, MavCmd::MAV_CMD_USER_1), 0).is_some());
    }
}
