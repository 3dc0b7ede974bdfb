//! P1: the telemetry and the retained state that a lane records equal the law's, recomputed.

use gerrow_checker::Promise::P1;
use gerrow_law::ShortValues;
use gerrow_record::*;

use crate::flight::*;
use crate::lanes::create_plan;

#[test]
fn p1_each_lane_records_the_recomputed_telemetry() {
    for lane in Process::LANES {
        let mut flight = Flight::from_plan(create_plan());
        // The reference law has no telemetry.
        let create_event = |telemetry| Event::Telemetry { frame: Frame(1200), telemetry, retained: <_>::default() };
        flight.add_event(lane, 1200, 401, create_event(ShortValues::default()));
        flight.assert_clean();
        flight.get_event(lane, 1200, 401).event = create_event([1.0].into_iter().collect());
        flight.assert_violation(P1, &format!("{lane} recorded the telemetry [1.0], which recomputes to []"));
    }
}
