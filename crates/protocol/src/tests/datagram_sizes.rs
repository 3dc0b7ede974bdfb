//! Each message fits a datagram when the declaration is at every limit.

use gerrow_law::driver::Mark;
use gerrow_law::surface::SetpointHistory;
use gerrow_law::{MAX_FIELD_COUNT, MAX_OUTPUT_WORD_COUNT, SettingWords, ShortValues};
use gerrow_record::reference::SET_ALTITUDE;
use gerrow_record::{Argument, CommandSpec, Digest, Epoch, Frame, Process, Sequence};

use crate::fixtures::*;
use crate::message::*;
use crate::wire::MAX_DATAGRAM_BYTES;

// The numbers of the year 2100.
const LATE_FRAME: Frame = Frame(205_000_000_000);
const TIME_MS: u64 = 4_100_000_000_000;
const LATE_EPOCH: Epoch = Epoch(1000 * TIME_MS);
const MARK: Mark = Mark { sequence: Sequence(1024 * LATE_FRAME.0), ..PARENT };
/// What the empty delivery runs of these messages lack: four frame numbers.
const DELIVERY_RUN_BYTES: usize = 4 * 6;
/// What the name of these commands' action lacks of the longest.
const ACTION_NAME_BYTES: usize = 32 - "set-altitude".len();

fn iter_largest_commands() -> impl Iterator<Item = SignedCommand> {
    let (long_id, restoration_id) = ("x".repeat(64), format!("restore-65535-{LATE_FRAME}-2"));
    let restoration = Issuer::Restoration { id: long_id.parse().unwrap(), sequence: MARK.sequence };
    let operators = (1..=64).map(move |length| {
        (long_id.clone(), Issuer::from_operator(Some(&long_id[..length]), &long_id.parse().unwrap()))
    });
    operators.chain([(restoration_id, restoration)]).map(|(id, issuer)| {
        let is_submitted = matches!(issuer, Issuer::Operator(_));
        let origin = Origin {
            received_at_ms: TIME_MS,
            issued_at_ms: is_submitted.then_some(TIME_MS),
            ttl_ms: 120_000,
            issuer,
            position: is_submitted.then_some(MARK.sequence.0),
        };
        sign_command(Command {
            spec: CommandSpec {
                value: Argument::from_words(&[0.0; Argument::MAX_WORD_COUNT]),
                ..create_spec(&id, SET_ALTITUDE)
            },
            ancestry: Ancestry::ParentAndOrigin(MARK, Box::new(origin)),
            version: (1 << 14) - 1,
            expiry: LATE_FRAME,
            predecessor: Some(MARK.sequence),
            ..create_command(MARK.sequence.0, SET_ALTITUDE)
        })
    })
}

fn create_largest_record(command: Option<SignedCommand>) -> FrameRecord {
    let short_values: ShortValues = [0.0; ShortValues::CAPACITY].into_iter().collect();
    FrameRecord {
        epoch: LATE_EPOCH,
        inputs: FrameInputs { command: command.map(Box::new), ..FrameInputs::default() },
        setpoint_history: SetpointHistory {
            sequences: [MARK.sequence; _],
            recent: [MARK.sequence; _],
            mark: Some(MARK),
        },
        setpoints: SettingWords::from_parts(u32::MAX, &[0.0; SettingWords::CAPACITY]),
        output: [0.0; MAX_OUTPUT_WORD_COUNT].into_iter().collect(),
        retained: postcard::from_bytes(&postcard::to_stdvec(&Some((u32::MAX, short_values))).unwrap()).unwrap(),
        telemetry: short_values,
        selected_sample: [0.0; MAX_FIELD_COUNT].into_iter().collect(),
        ..create_record(LATE_FRAME, Digest::GENESIS)
    }
}

#[track_caller]
fn assert_message_fits(message: Message, further_bytes: usize) {
    let byte_count = encode_datagram(Process::CHANNELS[0], Process::GATEWAY, i64::MAX, &message).len() + further_bytes;
    assert!(byte_count <= MAX_DATAGRAM_BYTES, "the datagram has {byte_count} bytes");
}

#[test]
fn largest_messages_of_a_frame_fit_a_datagram() {
    for command in iter_largest_commands() {
        let certified = certify_record(create_largest_record(Some(command)));
        let (record, digest) = (certified.record.clone(), certified.digest);
        let samples = Process::SENSORS
            .map(|sensor| Some(Sample::new(get_keys(sensor), LATE_FRAME, record.selected_sample.clone())));
        let parent = Some(record.create_derivation(digest));
        assert_message_fits(
            Message::Exchange(Exchange { frame: LATE_FRAME, parent, samples, is_request: true }),
            ACTION_NAME_BYTES,
        );
        assert_message_fits(
            Message::Status(create_status(LATE_FRAME, Some(record.clone()))),
            ACTION_NAME_BYTES + DELIVERY_RUN_BYTES,
        );
        let proofs = Process::CHANNELS.map(|channel| Some(Proof::new(get_keys(channel), digest)));
        assert_message_fits(Message::Delivery(Delivery { record, proofs }), ACTION_NAME_BYTES);
        // A lane sends its lock and its acceptance apart when they exceed a datagram.
        for state in [
            LaneState { lock: Lock::Chosen(certified.clone()), granted_version: u64::MAX, ..LaneState::default() },
            LaneState { accepted: Some(certified), granted_version: u64::MAX, ..LaneState::default() },
        ] {
            assert_message_fits(Message::LaneState(Box::new(state)), ACTION_NAME_BYTES + DELIVERY_RUN_BYTES);
        }
    }
}

#[test]
fn largest_heartbeat_fits_a_datagram() {
    let record = create_largest_record(None);
    let report = LaneReport {
        frame: LATE_FRAME,
        first_epoch: Some(LATE_EPOCH),
        summary: Some(record.create_summary(Digest::GENESIS)),
        applied: Some(record),
        recent_applied: u64::MAX,
        missed_frames: Some(MissedFrames { first_frame: LATE_FRAME, count: LATE_FRAME.0 }),
        ..postcard::from_bytes(&[0; 64]).unwrap()
    };
    let report = RoleReport::Surfaces(Box::new(report));
    let observation_count = report.count_fitting_observations();
    assert!(observation_count >= 4, "{observation_count} observations fit");
    let change = ObservedChange::SurfaceReported(LATE_EPOCH, SurfaceMode::Safe);
    let observations = vec![Observation { frame: LATE_FRAME, subject: Process::SURFACES, change }; observation_count];
    let heartbeat = Heartbeat {
        counter: LATE_FRAME.0,
        nonce: u64::MAX,
        pid: u32::MAX,
        report,
        observations: ObservationPage { first_index: LATE_FRAME.0, observations, ..ObservationPage::default() },
        ..postcard::from_bytes(&[0; 64]).unwrap()
    };
    assert_message_fits(Message::Heartbeat(heartbeat), 0);
}
