//! P2 and P3: which commands a restarted gateway resumes, and their positions and deadlines.

use gerrow_protocol::message::ChainContent;

use super::*;

const WITNESSED: JournalIdentity = JournalIdentity { journal_id: JournalId(1), lineage_id: JournalId(0) };
const UNPROVEN: JournalIdentity = JournalIdentity { journal_id: JournalId(1), lineage_id: JournalId(1) };

/// Returns a gateway that has accepted the release `drop` with a time to live of 10 s, and that command's row.
fn accept_release(is_signed: bool) -> (TestGateway, CommandRecord) {
    let mut gateway = TestGateway::new(JournalSummary::default());
    gateway.run_frames(100);
    let queued =
        gateway.uplink.submit_command(gateway.now_ns, gateway.create_submission("drop", RELEASE_CARGO)).unwrap();
    if is_signed {
        gateway.poll_uplink();
    }
    let row = gateway.journal.entry("drop".into()).or_insert(queued).clone();
    (gateway, row)
}

impl TestGateway {
    /// Restarts on the same rows under `identity`, with a wall clock that has gone back by `clock_step_ms`.
    fn restart_gateway(&mut self, identity: JournalIdentity, clock_step_ms: u64) {
        let chains =
            self.uplink.chains.each_ref().map(|chain| StoredChain { head: chain.head, state: chain.state.clone() });
        let open = self.journal.values().filter(|row| !row.state.is_final()).cloned().collect();
        let now_unix_ms = self.get_unix_ms().saturating_sub(clock_step_ms);
        let journal = JournalSummary { open, chains, identity, now_unix_ms, ..JournalSummary::default() };
        self.uplink = Uplink::new(create_config(Process::GATEWAY), journal, self.now_ns);
        self.sent.clear();
    }

    fn wait_for_new_version(&mut self, row: &CommandRecord) -> Option<u64> {
        self.wait_until(|gateway| gateway.journal["drop"].signed != row.signed)
    }

    fn report_controller_head(&mut self, sequence: Sequence) {
        self.get_heartbeat(Process::CONTROLLERS[0]).report =
            RoleReport::Controller { excluded_channels: 0, head_sequences: [sequence; 4], lacks_parents: false };
    }
}

#[test]
fn p2_witnessed_command_is_renewed_at_once_and_without_any_mark() {
    let (mut gateway, row) = accept_release(true);
    gateway.marks.clear();
    gateway.restart_gateway(WITNESSED, 0);
    assert!(gateway.wait_for_new_version(&row).is_some_and(|frame_count| frame_count <= 2));
}

#[test]
fn p2_witnessed_queued_command_needs_no_other_device_and_only_one_controller() {
    let (mut gateway, row) = accept_release(false);
    gateway.marks.retain(|&actuator, _| actuator == Process::CARGO);
    gateway.heartbeats.remove(&Process::CONTROLLERS[1]);
    gateway.restart_gateway(WITNESSED, 0);
    let frame_count = gateway.wait_for_new_version(&row).unwrap();
    assert!((VALIDITY_FRAMES..VALIDITY_FRAMES + 10).contains(&frame_count), "{frame_count}");
}

#[test]
fn p2_journal_without_a_proof_neither_signs_nor_sends_its_commands() {
    for is_signed in [false, true] {
        let (mut gateway, row) = accept_release(is_signed);
        gateway.restart_gateway(UNPROVEN, 0);
        gateway.run_frames(10);
        assert!(!gateway.sent.iter().any(|(_, message)| matches!(message, Message::Uplink { .. })));
        // The witness of the next start covers only the new lineage.
        gateway.restart_gateway(JournalIdentity { journal_id: JournalId(2), ..UNPROVEN }, 0);
        assert_eq!(gateway.wait_for_new_version(&row), None, "is_signed: {is_signed}");
        assert_eq!(gateway.journal["drop"].rejection_cause, Some(RejectionCause::GatewayRestarted));
    }
}

#[test]
fn p3_witnessed_command_is_not_signed_after_a_copy_of_the_journal_has_served() {
    for is_signed in [false, true] {
        let (mut gateway, row) = accept_release(is_signed);
        let (sequence, content) = (Sequence(1 << 50), ChainContent::Merge(Process::FUEL));
        let record = ChainRecord { sequence, parents: Default::default(), content };
        let entry = ChainEntry::seal_record(get_keys(Process::GATEWAY), record, None);
        gateway.logs.insert(Process::CONTROLLERS[0], vec![entry]);
        gateway.report_controller_head(sequence);
        gateway.restart_gateway(WITNESSED, 0);
        assert_eq!(gateway.wait_for_new_version(&row), None, "is_signed: {is_signed}");
        assert_eq!(gateway.journal["drop"].rejection_cause, Some(RejectionCause::GatewayRestarted));
    }
}

#[test]
fn p2_controller_that_lies_about_its_heads_only_delays_a_witnessed_command() {
    let (mut gateway, row) = accept_release(true);
    gateway.report_controller_head(Sequence(u64::MAX));
    gateway.restart_gateway(WITNESSED, 0);
    assert!(gateway.wait_for_new_version(&row).is_some_and(|frame_count| frame_count < VALIDITY_FRAMES + 10));
}

#[test]
fn p3_deadline_does_not_depend_on_the_wall_clock_of_the_next_start() {
    let identities = [JournalIdentity::default(), WITNESSED];
    for (identity, is_signed) in identities.into_iter().flat_map(|identity| [(identity, false), (identity, true)]) {
        for (outage_ms, clock_step_ms, expected) in [(7000, 0, true), (3000, 60_000, true), (10_100, 9000, false)] {
            let (mut gateway, row) = accept_release(is_signed);
            gateway.now_ns += outage_ms * MILLISECOND_NS;
            gateway.restart_gateway(identity, clock_step_ms);
            let is_resumed = gateway.wait_for_new_version(&row).is_some();
            assert_eq!(is_resumed, expected, "{identity:?}, is_signed: {is_signed}, outage_ms: {outage_ms}");
        }
    }
}

#[test]
fn p3_empty_journal_accepts_nothing_before_a_heartbeat_and_then_continues_above_the_lost_positions() {
    let (mut gateway, lost) = accept_release(false);
    gateway.journal.clear();
    gateway.restart_gateway(UNPROVEN, 60_000);
    let submission = Submission { is_new_id: true, ..gateway.create_submission("cut", CUT_FUEL_VALVE) };
    assert_eq!(gateway.uplink.submit_command(gateway.now_ns, submission.clone()), Err(SubmitError::AircraftUnheard));
    gateway.run_frames(2);
    let accepted = gateway.uplink.submit_command(gateway.now_ns, submission).unwrap();
    assert!(accepted.get_origin().unwrap().position > lost.get_origin().unwrap().position);
}
