//! P2: the evidence that a lane needs for each receipt of a setpoint.

use gerrow_record::CommandAction::SetAltitude;
use gerrow_record::Sequence;

use super::super::intents::IntentReader;
use super::*;
use crate::frame_sets::OutputTally;
use crate::message::{Command, Intent, IntentQuery, IntentSummary, Outcome, SetpointOrigin};

/// The expiry of every command of the fixtures.
const EXPIRY: Frame = Frame(FRAME.0 + 20);

/// Returns the record of `frame` that executes the command `sequence` as the successor of the command `previous`.
fn create_setpoint_record(frame: Frame, sequence: u64, previous: u64) -> FrameRecord {
    let mut record = create_record(frame, Digest::GENESIS);
    record.inputs.command = Some(Box::new(sign_command(create_command(sequence, SetAltitude))));
    record.setpoint_sequences[0] = Sequence(sequence);
    record.setpoint_origins[0] = SetpointOrigin { frame, previous: Sequence(previous) };
    record
}

#[test]
fn setpoint_executes_only_when_an_output_confirms_a_lock_that_holds_it() {
    let (mut outcomes, mut process) = (SetpointOutcomes::default(), TestProcess::new(Process::SURFACES));
    let mut lock = create_setpoint_record(FRAME, 7, 5);
    (lock.setpoint_sequences[1], lock.setpoint_origins[1].frame) = (Sequence(5), FRAME - 2);
    // The record with the command 6 was chosen, and then bypassed.
    [create_setpoint_record(FRAME - 2, 5, 0), create_setpoint_record(FRAME - 1, 6, 5), lock.clone()]
        .iter()
        .for_each(|record| outcomes.observe_chosen(record));
    for (last_output, sequence) in
        [(FRAME + 1, None), (FRAME - 3, None), (FRAME - 2, Some(5)), (FRAME - 1, None), (FRAME, Some(7)), (FRAME, None)]
    {
        outcomes.confirm_executions(&lock, last_output, &mut process.create_context());
        let expected = sequence.map(|sequence| (sequence, create_execution(last_output)));
        assert_eq!(process.take_receipts(Process::GATEWAY), expected.as_slice(), "last_output {last_output}");
    }
}

/// An inquiry to a lane whose lock, from [`FRAME`], has the command 7 as the successor of the command 5.
#[derive(Clone, Copy)]
struct Inquiry {
    sequence: u64,
    close: bool,
    frame: Frame,
    last_output: Frame,
    history: Frame,
    complete_through: Frame,
}

impl Inquiry {
    fn find_outcome(self) -> Option<Outcome> {
        let (mut outcomes, mut process) = (SetpointOutcomes::default(), TestProcess::new(Process::SURFACES));
        process.set_frame(self.frame);
        let context = &mut process.create_context();
        outcomes.confirm_executions(&create_record(HISTORY, Digest::GENESIS), HISTORY, context);
        for last_output in [HISTORY, self.last_output] {
            outcomes.confirm_executions(&create_setpoint_record(FRAME, 7, 5), last_output, context);
        }
        let certainty = Certainty { history: self.history, complete_through: self.complete_through };
        outcomes.answer_inquiry(
            sign_command(create_command(self.sequence, SetAltitude)),
            self.close,
            certainty,
            context,
        );
        process.take_receipts(Process::GATEWAY).pop().map(|(_, outcome)| outcome)
    }
}

#[test]
fn setpoint_is_closed_only_after_its_expiry_in_a_history_that_is_known_to_lack_it() {
    let (frame, history) = (EXPIRY + 1, HISTORY);
    let inquiry = Inquiry { sequence: 8, close: true, frame, last_output: FRAME, history, complete_through: EXPIRY };
    assert_eq!(inquiry.find_outcome(), Some(Outcome::Closed));
    assert_eq!(Inquiry { close: false, ..inquiry }.find_outcome(), None);
    assert_eq!(Inquiry { frame: EXPIRY, ..inquiry }.find_outcome(), None);
    assert_eq!(Inquiry { complete_through: EXPIRY - 1, ..inquiry }.find_outcome(), None);
    assert_eq!(Inquiry { history: FRAME, ..inquiry }.find_outcome(), Some(Outcome::Indeterminate));
    assert_eq!(Inquiry { last_output: FRAME - 1, ..inquiry }.find_outcome(), Some(Outcome::Closed));

    assert_eq!(Inquiry { sequence: 7, ..inquiry }.find_outcome(), Some(create_execution(FRAME)));
    assert_eq!(Inquiry { sequence: 7, last_output: FRAME - 1, ..inquiry }.find_outcome(), None);
    assert_eq!(Inquiry { sequence: 6, ..inquiry }.find_outcome(), Some(Outcome::Closed));
    assert_eq!(Inquiry { sequence: 6, history: FRAME, ..inquiry }.find_outcome(), Some(Outcome::Indeterminate));
    assert_eq!(Inquiry { sequence: 5, ..inquiry }.find_outcome(), Some(Outcome::Indeterminate));
}

#[test]
fn history_is_complete_through_its_last_output_or_through_what_all_idle_lanes_report() {
    let idle = || create_state(FRAME - 1);
    for (state, last_output, expected) in [
        (idle(), None, FRAME - 3),
        (idle(), Some(FRAME - 1), FRAME - 1),
        (LaneState { is_recovering: true, ..idle() }, Some(HISTORY - 1), Frame(0)),
        (LaneState { accepted: Some(create_first_record(FRAME - 1)), ..idle() }, None, Frame(0)),
        (LaneState { lock: Some(create_first_record(FRAME - 1)), ..idle() }, None, Frame(0)),
    ] {
        let (mut lane, mut process) = start_lane();
        let context = &mut process.create_context();
        lane.handle_peer_state(
            PEERS[0],
            LaneState { outputs: last_output.map(OutputTally::start_at), ..idle() },
            context,
        );
        lane.handle_peer_state(PEERS[1], state.clone(), context);
        assert_eq!(lane.compute_certainty(context).complete_through, expected, "{state:?}");
    }
}

#[test]
fn recovering_lane_signs_no_receipt() {
    let (mut lane, mut process) =
        (Lane::new(0, &create_config(Process::SURFACES)), TestProcess::new(Process::SURFACES));
    process.set_frame(EXPIRY + 1);
    let command = sign_command(create_command(1, SetAltitude));
    process.deliver_message(&mut lane, Process::GATEWAY, Message::Inquiry { command, close: true });
    assert_eq!(process.take_receipts(Process::GATEWAY), []);
}

#[test]
fn single_lane_accepts_a_setpoint_only_while_three_computers_hold_a_recent_intent_for_it() {
    let (mut writer, mut process) = (IntentWriter::default(), create_single_lane());
    let mut is_admitted = |writer: &mut IntentWriter, frame, sequence| {
        let candidate = certify_record(create_setpoint_record(frame, sequence, 0));
        writer.admit_record(candidate, &mut process.create_context()).is_some()
    };
    assert!(!is_admitted(&mut writer, FRAME, 7));
    for (index, sequence, expected) in [(0, 7, false), (1, 7, false), (1, 7, false), (2, 6, false), (2, 7, true)] {
        let intent = Intent { history: HISTORY, frame: FRAME, sequence: Sequence(sequence) };
        assert_eq!(writer.handle_ack(Process::COMPUTERS[index], intent).is_some(), expected);
    }
    for (frame, sequence, expected) in [(FRAME + 5, 7, true), (FRAME + 6, 7, false), (FRAME + 1, 8, false)] {
        assert_eq!(is_admitted(&mut writer.clone(), frame, sequence), expected, "frame {frame}, sequence {sequence}");
    }
}

#[test]
fn setpoint_of_the_previous_history_is_decided_only_by_the_base_or_by_four_complete_summaries() {
    let is_decided = |command: Command, boot, first_frame, last_sequence| {
        let base = create_setpoint_record(FRAME, 5, 0);
        let mut reader = IntentReader::new(&base, &create_single_lane().create_context()).unwrap();
        for channel in Process::CHANNELS {
            let summary = IntentSummary { first_frame: HISTORY, last_sequence: None };
            reader.handle_reply(channel, IntentQuery { boot: BOOT, history: HISTORY }, summary);
        }
        let summary = IntentSummary { first_frame, last_sequence: Some(Sequence(last_sequence)) };
        reader.handle_reply(Process::CONTROLLERS[0], IntentQuery { boot, history: HISTORY }, summary);
        reader.is_decided_by_base(&command)
    };
    let command = || create_command(7, SetAltitude);
    assert!(is_decided(command(), BOOT, FRAME - 6, 6));
    assert!(!is_decided(command(), BOOT, FRAME - 5, 6));
    assert!(!is_decided(command(), BOOT, FRAME - 6, 7));
    assert!(!is_decided(command(), FRAME.into(), FRAME - 6, 6));
    assert!(!is_decided(Command { actuator_boot: FRAME.into(), ..command() }, BOOT, FRAME - 6, 6));
    assert!(is_decided(create_command(5, SetAltitude), BOOT, FRAME, 7));
}

#[test]
fn lock_whose_setpoints_are_all_unconfirmed_closes_none_of_them() {
    let (mut outcomes, mut process) = (SetpointOutcomes::default(), TestProcess::new(Process::SURFACES));
    let mut lock = create_setpoint_record(FRAME, 7, 0);
    lock.setpoint_origins = [lock.setpoint_origins[0]; 3];
    process.set_frame(EXPIRY + 1);
    let (context, certainty) =
        (&mut process.create_context(), Certainty { history: HISTORY, complete_through: EXPIRY });
    outcomes.confirm_executions(&lock, HISTORY, context);
    outcomes.answer_inquiry(sign_command(create_command(7, SetAltitude)), true, certainty, context);
    assert_eq!(process.outbox.actions, []);
}
