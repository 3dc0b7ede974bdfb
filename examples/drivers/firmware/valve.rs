//! A discrete device: a valve, a starter or a release.

use std::collections::BTreeMap;
use std::io;

use gerrow::Sequence;
use gerrow::driver::{
    DiscreteActuation, DiscreteOperation, DiscreteReply, DiscreteRequest, ExecutionStatus, Mark, RequestId,
};
use serde::{Deserialize, Serialize};

use super::{Hardware, read_clock_ns, read_unix_time_us};

/// It is never lost or stale, so an absent sequence number has not executed.
#[derive(Default, Serialize, Deserialize)]
struct Memory {
    executions: BTreeMap<Sequence, ExecutionStatus>,
    mark: Option<Mark>,
}

pub fn serve_actuator(hardware: &Hardware) -> io::Result<()> {
    let mut memory: Memory = hardware.read_memory()?.unwrap_or_default();
    let (mut fencing_token, mut last_query) = (read_unix_time_us(), None::<RequestId>);
    while hardware.wait_for_message() {
        let Some(DiscreteRequest { id, sequence, operation }) = hardware.socket.receive_message() else { continue };
        match operation {
            DiscreteOperation::Query { .. }
                if last_query.is_none_or(|last| last.boot != id.boot || last.number < id.number) =>
            {
                (fencing_token, last_query) = (fencing_token + 1, Some(id));
            }
            DiscreteOperation::Execute(actuation) if actuation.fencing_token == fencing_token => {
                fencing_token += 1;
                execute_once(hardware, &mut memory, sequence, &actuation)?;
            }
            DiscreteOperation::Mark(Some(closure))
                if closure.fencing_token == fencing_token && read_clock_ns() < closure.deadline_ns =>
            {
                memory.mark = memory.mark.max(Some(closure.mark));
                hardware.write_memory(&memory)?;
            }
            _ => {}
        }
        let status = memory.executions.get(&sequence).copied().unwrap_or(ExecutionStatus::NotExecuted);
        let reply = DiscreteReply { id, status, fencing_token, mark: memory.mark, is_mark_unproven: false };
        hardware.socket.send_message(hardware.name, &reply);
    }
    Ok(())
}

fn execute_once(
    hardware: &Hardware,
    memory: &mut Memory,
    sequence: Sequence,
    actuation: &DiscreteActuation,
) -> io::Result<()> {
    if memory.executions.range(sequence..).next().is_some() {
        return Ok(());
    }
    // A power cut during the effect leaves this status. A device with a position switch can correct it at its next start.
    memory.executions.insert(sequence, ExecutionStatus::Unknown);
    let earlier_mark = memory.mark;
    memory.mark = earlier_mark.max(Some(Mark { sequence, digest: actuation.digest }));
    hardware.write_memory(memory)?;
    // The deadline is checked last, since the write takes time.
    if let Some(frame) = actuation.find_execution_frame(read_clock_ns()) {
        hardware.perform_effect(&actuation.command_id)?;
        let bound_frame = actuation.bound_frame;
        memory
            .executions
            .insert(sequence, ExecutionStatus::Executed { bound_frame, executed_frame: frame.max(bound_frame) });
    } else {
        memory.executions.remove(&sequence);
        memory.mark = earlier_mark;
    }
    hardware.write_memory(memory)
}
