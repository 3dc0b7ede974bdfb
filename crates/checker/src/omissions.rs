//! P1: no healthy sensor stays left out of the outputs.
//!
//! One omission proves nothing, since a lost or late datagram causes it too. A second of them in a row does.

use gerrow_record::{FRAME_NS, Process, ProcessSet};

use crate::Promise;
use crate::context::{Context, MAX_BUS_DELAY_MS};
use crate::evidence::{Evidence, Subject, Vote};
use crate::impairments::Kind;

const MAX_OMITTED_OUTPUTS: u64 = 50;

#[derive(Clone, Default)]
pub struct Omissions {
    /// For each sensor, the outputs that left it out without a cause since one last used it.
    output_counts: [u64; 3],
}

impl Omissions {
    /// Returns how many recorded samples the output `subject` left out.
    pub fn judge_output(&mut self, context: &mut Context, evidence: &Evidence, subject: &Subject, vote: &Vote) -> u64 {
        let mut omitted_count = 0;
        for (index, output_count) in self.output_counts.iter_mut().enumerate() {
            if vote.inputs.samples[index].is_some() || evidence.samples[index].find_entry(subject, |_| true).is_none() {
                *output_count = 0;
                continue;
            }
            omitted_count += 1;
            if !is_sensor_connected(context, evidence, subject, vote, index) {
                continue;
            }
            *output_count += 1;
            if *output_count == MAX_OMITTED_OUTPUTS && context.is_bus_timely() {
                let detail = format!(
                    "{MAX_OMITTED_OUTPUTS} outputs in a row left out the samples of the healthy sensor:{index}"
                );
                context.add_violation(Promise::P1, subject.frame, detail);
            }
        }
        omitted_count
    }
}

fn is_sensor_connected(context: &Context, evidence: &Evidence, subject: &Subject, vote: &Vote, index: usize) -> bool {
    let (impairments, sensor) = (&context.impairments, Process::SENSORS[index]);
    let span = subject.aligned_ns.saturating_sub(FRAME_NS)..=subject.aligned_ns;
    let cut_off = impairments.find_affected(&[Kind::Degradation, Kind::Clock], span.clone());
    // Nothing records the partitions and delays of a real network, so there the sample must have crossed it in time.
    let faulty = impairments.find_affected(&[Kind::Byzantine, Kind::Kill, Kind::Pause, Kind::Isolation], span.clone());
    let is_remote = |channel: Process| context.get_host(channel) != context.get_host(sensor);
    // Without a healthy channel on another host, it is a faulty channel's word that leaves the sample out.
    let needs_remote = Process::CHANNELS.into_iter().any(|channel| is_remote(channel) && !faulty.has_any(channel));
    let mut witnesses =
        Process::CHANNELS.into_iter().zip(&evidence.votes).filter(|&(channel, _)| is_remote(channel) || !needs_remote);
    let has_sample = |other: &Vote| {
        let is_timely = other.offset_ns.is_some_and(|offset_ns| offset_ns as f64 <= MAX_BUS_DELAY_MS * 1e6);
        is_timely && other.parent == vote.parent && other.inputs.samples[index].is_some()
    };
    !(impairments.find_impaired(span.clone()) | impairments.find_stalled(span)).has_any(sensor)
        && !cut_off.has_any(ProcessSet::CHANNELS)
        && (!context.has_real_network() || witnesses.any(|(_, votes)| votes.find_entry(subject, has_sample).is_some()))
}
