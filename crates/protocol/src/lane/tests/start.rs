//! P1, P4 and P5: when and from which lock a lane starts, and what it says about its surface.

use gerrow_law::driver::Mark;
use gerrow_record::Sequence;

use super::*;
use crate::keys::{Purpose, hash_bytes};
use crate::message::FrameInputs;

#[test]
fn lane_starts_only_after_its_own_fence_two_skipped_frames_and_the_surface_s_last_frame() {
    let other_boot =
        [Some(LaneGrant { boot: [1; 8], fencing_token: 6, version: 0, received_number: 0, answered_number: 0 }); 3];
    for (report, expected) in [
        (create_moved_report(FRAME - 1), Some(2)),
        (create_moved_report(FRAME + 9), Some(9)),
        (create_report(), Some(2 + 15)),
        (SurfaceReport { grants: other_boot, ..create_moved_report(FRAME - 1) }, None),
    ] {
        let (mut lane, mut process) = boot_lane();
        let frame_count = (0..20).find(|&frame_count| {
            process.set_frame(FRAME + frame_count);
            deliver_report(&mut lane, &mut process, &report);
            lane.frames.is_started()
        });
        assert_eq!(frame_count, expected, "{report:?}");
        assert_eq!(lane.agreement.get_lock(), &Lock::Reported(EPOCH, report.summary));
        let last_used = lane.agreement.get_lock().get_frame().max(FRAME);
        assert_eq!(lane.frames.get_marked_through() >= last_used, expected.is_some());
    }
}

#[test]
fn report_that_a_newer_one_has_overtaken_changes_no_token() {
    let (mut lane, mut process) = start_lane();
    let grants =
        [Some(LaneGrant { boot: BOOT.0, fencing_token: 9, version: 0, received_number: 0, answered_number: 0 }); 3];
    for report in [SurfaceReport { number: 3, grants, ..create_report() }, create_moved_report(FRAME - 1)] {
        deliver_report(&mut lane, &mut process, &report);
    }
    assert_eq!(lane.link.get_grant(), grants[0]);
}

#[test]
fn lock_of_version_1_or_2_seeds_the_surface_only_with_this_lane_s_seal_and_is_then_deleted() {
    let mut record = create_record(FRAME, Digest::GENESIS);
    record.setpoints.set_value(0, &3500.0.into());
    let result = (record.state_digest, record.setpoints, [7_u64, 0, 0], &record.output);
    let inputs = FrameInputs::<gerrow_law::Samples>::default();
    let bytes = postcard::to_stdvec(&(record.frame, record.parent, inputs, result)).unwrap();
    let seal = get_keys(Process::SURFACES).compute_tag(Process::SURFACES, Purpose::Seal, hash_bytes(&bytes));
    for entry in
        [[&[1], &bytes[..], &seal.0].concat(), include_bytes!("../../../fixtures/lane-lock-v2.postcard").to_vec()]
    {
        let stored_entries = vec![entry];
        assert_eq!(migration::read_old_lock(&stored_entries, get_keys(PEERS[0])), None);
        let (_, mut process) = boot_lane();
        let mut lane = Lane::new(0, &NodeConfig { stored_entries, ..create_config(Process::SURFACES) });
        lane.poll(&mut process.create_context());
        let seed = take_requests(&mut process)[0].seed.unwrap();
        assert_eq!(
            (seed.frame, seed.setpoints, seed.history.sequences),
            (FRAME, record.setpoints, [7, 0, 0, 0, 0, 0, 0, 0].map(Sequence))
        );
        assert_eq!(seed.history.mark, Some(Mark { sequence: Sequence(7), digest: Digest::GENESIS }));
        for answered_number in [0, 1] {
            let grants = [Some(LaneGrant {
                boot: BOOT.0,
                fencing_token: 7,
                version: 0,
                received_number: answered_number,
                answered_number,
            }); 3];
            deliver_report(
                &mut lane,
                &mut process,
                &SurfaceReport { number: 1 + answered_number, grants, ..create_report() },
            );
            assert_eq!(process.outbox.actions.contains(&Action::Rewrite(Vec::new())), answered_number > 0);
        }
    }
}

#[test]
fn safe_state_is_shown_on_the_surface_s_word_or_after_5_observed_misses_and_not_after_a_pause() {
    let safe = SurfaceReport { epoch: Epoch(EPOCH.0 + 1), ..create_moved_report(FRAME) };
    let moved = || create_moved_report(FRAME);
    for (report, ages, expected) in [
        (safe, &[6][..], (true, 0)),
        (moved(), &[1, 2, 3, 4, 5], (false, 0)),
        (moved(), &[1, 2, 3, 4, 5, 6], (true, 0)),
        (moved(), &[50], (false, 0)),
    ] {
        let (mut lane, mut process) = start_lane();
        deliver_report(&mut lane, &mut process, &report);
        for &age in ages {
            process.set_frame(FRAME + age);
            lane.poll(&mut process.create_context());
        }
        let described = lane.describe_surface(process.create_context().get_frame());
        assert_eq!((described.safe_state, described.missed_frames.unwrap().count), expected, "ages {ages:?}");
    }
}

#[test]
fn p4_lane_that_has_raised_the_floor_applies_nothing_until_a_newer_report_confirms_it() {
    let (mut lane, mut process) = start_lane();
    let mut report = SurfaceReport { number: 2, clock_frame: FRAME + 100, ..create_report() };
    deliver_report(&mut lane, &mut process, &report);
    for (frame, clock_frame, is_open) in [(FRAME + 101, FRAME + 300, false), (FRAME + 301, FRAME + 301, true)] {
        let number = take_requests(&mut process).pop().unwrap().number;
        process.set_frame(frame);
        lane.poll(&mut process.create_context());
        assert!(lane.frames.check_frame(frame, &process.create_context()).is_err());
        report.grants[0].as_mut().unwrap().answered_number = number;
        report = SurfaceReport { number: report.number + 1, clock_frame, ..report };
        deliver_report(&mut lane, &mut process, &report);
        assert_eq!(lane.frames.check_frame(frame, &process.create_context()).is_ok(), is_open, "frame {frame}");
    }
}

#[test]
fn lane_that_has_raised_the_floor_goes_on_after_a_later_report_of_a_surface_whose_disk_fails() {
    let (mut lane, mut process) = start_lane();
    let mut report = SurfaceReport { number: 2, clock_frame: FRAME + 100, ..create_report() };
    deliver_report(&mut lane, &mut process, &report);
    // The first of these reports may have waited through a pause of the lane.
    for (frame, is_open) in [(FRAME + 101, false), (FRAME + 102, true)] {
        process.set_frame(frame);
        report.number += 1;
        deliver_report(&mut lane, &mut process, &report);
        assert_eq!(lane.frames.check_frame(frame, &process.create_context()).is_ok(), is_open, "frame {frame}");
    }
}
