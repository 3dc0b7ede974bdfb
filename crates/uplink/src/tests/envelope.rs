//! The envelope check after a change of the law.

use gerrow_law::Setpoints;
use gerrow_record::Epoch;
use gerrow_record::reference::{SET_AIRSPEED, SET_HEADING};

use super::*;

/// The new law's. The minimum airspeed at the flown altitude is 105 m/s.
const ENVELOPE: Envelope = Envelope {
    min: Setpoints { altitude_m: 400.0, heading_deg: 10.0, airspeed_m_s: 90.0 },
    max: Setpoints { altitude_m: 10_000.0, heading_deg: 180.0, airspeed_m_s: 200.0 },
    min_airspeed_m_s_per_m: 0.005,
};
const INITIAL_SETPOINTS: Setpoints = Setpoints { altitude_m: 500.0, heading_deg: 90.0, airspeed_m_s: 100.0 };
const FLOWN_SETPOINTS: Setpoints = Setpoints { altitude_m: 3000.0, heading_deg: 90.0, airspeed_m_s: 150.0 };
const AIRSPEED_TOO_LOW: RejectionCause = RejectionCause::AirspeedTooLow { min_m_s: 105, max_m_s: 200 };

fn report_flown_setpoints(gateway: &mut TestGateway, epoch: Epoch) {
    gateway.update_lanes(|_, report| {
        let summary = report.summary.as_mut().unwrap();
        (summary.setpoints, summary.epoch, summary.history.sequences) =
            (FLOWN_SETPOINTS.into(), epoch, Default::default());
    });
}

fn submit_setpoint(gateway: &mut TestGateway, action: CommandAction, value: f32, envelope: Envelope) {
    let mut submission = gateway.create_submission("setpoint", action);
    (submission.spec.value, submission.envelope) = (value.into(), Some((envelope, INITIAL_SETPOINTS.into())));
    gateway.submit_command(submission);
}

#[test]
fn setpoint_that_was_never_commanded_has_the_reported_value() {
    for has_report in [true, false] {
        for (action, value, expected) in [(SET_AIRSPEED, 93.0, Some(AIRSPEED_TOO_LOW)), (SET_ALTITUDE, 3100.0, None)] {
            let mut gateway = TestGateway::with_complete_journal();
            report_flown_setpoints(&mut gateway, EPOCH);
            gateway.run_frames(1);
            let summary = gateway.uplink.monitor.select_lane_report(gateway.now_ns).unwrap().summary;
            gateway.update_lanes(|_, report| report.summary = summary.filter(|_| has_report));
            gateway.run_frames(1);
            submit_setpoint(&mut gateway, action, value, ENVELOPE);
            gateway.update_lanes(|_, report| report.summary = summary);
            gateway.run_frames(2);
            assert_eq!(gateway.journal["setpoint"].rejection_cause, expected, "{action}, has_report {has_report}");
            assert_eq!(gateway.get_signed("setpoint").is_some(), expected.is_none());
        }
    }
}

fn check_inherited_setpoints(is_signed: bool) {
    let (restarted, new_epoch) = (Some(RejectionCause::GatewayRestarted), Epoch(EPOCH.0 + 1));
    for (action, value, expected) in [
        (SET_AIRSPEED, 201.0, restarted),
        (SET_AIRSPEED, 200.0, None),
        (SET_AIRSPEED, 104.0, Some(AIRSPEED_TOO_LOW)),
        (SET_ALTITUDE, 399.0, restarted),
        (SET_ALTITUDE, 400.0, None),
        (SET_HEADING, 9.0, restarted),
        (SET_HEADING, 181.0, restarted),
        (SET_HEADING, 180.0, None),
    ] {
        let mut earlier = TestGateway::with_complete_journal();
        submit_setpoint(&mut earlier, action, value, Envelope::WIDEST);
        let mut record = earlier.journal["setpoint"].clone();
        if !is_signed {
            (record.state, record.signed, record.mark) = (CommandState::Queued, None, None);
        }
        let envelope = Some((ENVELOPE, INITIAL_SETPOINTS.into()));
        let journal =
            JournalSummary { open: vec![record], envelope, now_unix_ms: earlier.get_unix_ms(), ..Default::default() };
        let mut gateway = TestGateway::with_complete_journal();
        gateway.uplink = Uplink::new(create_config(Process::GATEWAY), complete_journal(journal), gateway.now_ns);
        report_flown_setpoints(&mut gateway, new_epoch);
        gateway.run_frames(3);
        if is_signed {
            let version = gateway.uplink.queue[0].get_sent().unwrap().clone();
            gateway.receive_message(Process::SURFACES, &Message::Entry(create_entry(version, Some(Outcome::Closed))));
            gateway.run_frames(1);
        }
        assert_eq!(gateway.journal["setpoint"].rejection_cause, expected, "{action} {value}");
        let signed_epoch = gateway.get_signed("setpoint").map(|body| body.incarnation.to_epoch());
        assert_eq!(signed_epoch == Some(new_epoch), expected.is_none(), "{action} {value}");
    }
}

#[test]
fn queued_setpoint_is_checked_against_the_new_envelope() {
    check_inherited_setpoints(false);
}

#[test]
fn sent_setpoint_is_checked_against_the_new_envelope() {
    check_inherited_setpoints(true);
}
