//! For how long a process sends extra datagrams after a symptom of a fault, such as a request or a missed frame.

use gerrow_record::{Frame, Topology};

/// The interval of the lanes' periodic status, and the least for which one request masks a fault that lasts.
pub const REDUNDANT_FRAMES: u64 = 16;

/// Returns for how many frames one request masks a fault that lasts. The budget of requests is in inverse proportion, and
/// on separate machines they cost the most.
pub fn get_masked_frames(topology: Topology) -> u64 {
    if topology.has_redundant_lanes() { 3 * REDUNDANT_FRAMES } else { REDUNDANT_FRAMES }
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Redundancy {
    last_frame: Frame,
}

impl Redundancy {
    /// On separate machines most symptoms come from a stall, and extra datagrams make the next one likelier. So with three
    /// lanes a symptom covers only its own frame, unless it directly follows a covered one (journal/decisions/congestion.md).
    pub fn observe_symptom(&mut self, frame: Frame, topology: Topology) {
        let is_lasting = frame == self.last_frame + 1 || !topology.has_redundant_lanes();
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
        assert_eq!(list_symptoms(Topology::THREE_LANES, |number| [100, 102].contains(&number)), [100, 102]);
    }
}
