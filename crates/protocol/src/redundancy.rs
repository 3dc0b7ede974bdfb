//! For how long a process sends extra datagrams after a symptom of a fault, such as a request or a missed frame.

use gerrow_record::{Frame, Topology};

/// The interval of the lanes' periodic status, and the least for which one request masks a fault that lasts.
pub const REDUNDANT_FRAMES: u64 = 16;

/// A fault that affects only some frames has symptoms this close together (bug 1480).
const SYMPTOM_WINDOW_FRAMES: u64 = 4;

/// Returns for how many frames one request masks a fault that lasts. On separate machines requests cost the most.
pub fn get_masked_frames(topology: Topology) -> u64 {
    if topology.has_redundant_lanes() { 3 * REDUNDANT_FRAMES } else { REDUNDANT_FRAMES }
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Redundancy {
    last_frame: Frame,
}

impl Redundancy {
    /// On separate machines most symptoms come from a stall, and extra datagrams make the next one likelier. So with three
    /// lanes a symptom covers only its own frame, unless it follows a covered one within [`SYMPTOM_WINDOW_FRAMES`]
    /// (journal/decisions/congestion.md).
    pub fn observe_symptom(&mut self, frame: Frame, topology: Topology) {
        let is_repeated = self.last_frame < frame && frame <= self.last_frame + SYMPTOM_WINDOW_FRAMES;
        let is_lasting = is_repeated || !topology.has_redundant_lanes();
        self.last_frame = self.last_frame.max(if is_lasting { frame + get_masked_frames(topology) } else { frame });
    }

    pub fn is_active(self, frame: Frame) -> bool {
        frame <= self.last_frame
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the frames from 100 to 159 that have a symptom, if redundancy masks the fault of `is_faulty`.
    fn list_symptoms(topology: Topology, is_faulty: impl Fn(u64) -> bool) -> Vec<u64> {
        let mut redundancy = Redundancy::default();
        let has_symptom = |&number: &u64| {
            let has_symptom = is_faulty(number) && !redundancy.is_active(Frame(number));
            if has_symptom {
                redundancy.observe_symptom(Frame(number), topology);
                assert!(redundancy.is_active(Frame(number)));
            }
            has_symptom
        };
        (100..160).filter(has_symptom).collect()
    }

    #[test]
    fn lasting_fault_shows_once_after_each_masked_interval() {
        assert_eq!(list_symptoms(Topology::ONE_LANE, |_| true), [100, 117, 134, 151]);
        assert_eq!(list_symptoms(Topology::THREE_LANES, |_| true), [100, 101, 150]);
    }

    #[test]
    fn isolated_symptom_of_three_lanes_covers_only_its_frame() {
        assert_eq!(list_symptoms(Topology::THREE_LANES, |number| [100, 105].contains(&number)), [100, 105]);
    }

    #[test]
    fn intermittent_fault_of_three_lanes_is_masked_from_its_second_symptom() {
        assert_eq!(list_symptoms(Topology::THREE_LANES, |number| number.is_multiple_of(4)), [100, 104, 156]);
    }
}
