//! What a port asks of the leader for the mission and the parameter protocol: perhaps a change, and then the settings.

use std::collections::VecDeque;

use gerrow_law::SettingValues;
use mavlink::dialects::common::MavMessage;

use super::{ClientAddress, Port};
use crate::Outcome;
use crate::addressing::{COMPONENT_ID, Sender, get_system_id};
use crate::forwarding::{CommandResult, FrameOrder, Reply, SettingChange, SettingFrame};
use crate::leader::describe_outcome;

/// More than a ground station sends when it loads a file of parameters.
const MAX_JOB_COUNT: usize = 64;

/// One program behind one address.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Peer {
    pub address: ClientAddress,
    pub sender: Sender,
}

/// What the port knows of the frame that asks for a change.
#[derive(Clone, Copy)]
pub struct Reception {
    pub order: FrameOrder,
    pub arrival_unix_ms: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Purpose {
    /// For `MISSION_CURRENT`.
    RefreshRoute,
    ListItems(Peer),
    UploadItems(Peer),
    ListParameters(Peer),
    /// The parameter's index, and its name as the client has spelled it.
    ReportParameter(Peer, usize, [u8; 16]),
}

#[derive(Clone, Debug)]
pub struct Job {
    pub(super) purpose: Purpose,
    pub change: Option<SettingFrame>,
}

/// The answer to a [`Job`].
pub struct JobResult {
    /// `None` without a change, and if the leader has ignored it.
    pub outcome: Option<Result<Outcome, Reply>>,
    /// From after the outcome. `None` if the leader does not know them.
    pub settings: Option<SettingValues>,
}

/// One job is open at a time, since a change of one parameter builds on the previous change.
#[derive(Default)]
pub struct JobQueue {
    jobs: VecDeque<Job>,
    is_first_taken: bool,
}

impl Port {
    /// Returns the next job, unless one is open. [`Self::finish_job`] must follow.
    pub fn take_job(&mut self) -> Option<Job> {
        let job = self.jobs.jobs.front().filter(|_| !self.jobs.is_first_taken)?;
        self.jobs.is_first_taken = true;
        Some(job.clone())
    }

    pub fn finish_job(&mut self, now: std::time::Duration, JobResult { outcome, settings }: JobResult) {
        self.codec.set_time(now);
        self.jobs.is_first_taken = false;
        let Some(Job { purpose, change }) = self.jobs.jobs.pop_front() else { return };
        let reply = outcome.map(|outcome| outcome.map_or_else(|reply| reply, |outcome| describe_outcome(&outcome)));
        match (purpose, settings) {
            (Purpose::UploadItems(peer), _) => {
                if let Some(SettingFrame { change: SettingChange::Route(waypoints), .. }) = &change {
                    self.finish_upload(peer, waypoints, reply);
                }
            }
            (Purpose::RefreshRoute, Some(settings)) => self.refresh_route(&settings),
            (Purpose::ListItems(peer), Some(settings)) => self.start_download(peer, &settings),
            (Purpose::ListParameters(peer), Some(settings)) => self.send_parameters(peer, &settings),
            (Purpose::ReportParameter(peer, index, name), settings) => {
                reply.iter().for_each(|reply| self.send_text(peer.address, reply));
                // A client takes another value than its own for a refusal, which an open change is not.
                if let Some(settings) =
                    settings.filter(|_| change.is_none() || reply.is_some_and(|reply| reply.is_final()))
                {
                    self.send_parameter(peer, index, name, &settings);
                }
            }
            // The client repeats its request.
            (_, None) => {}
        }
    }

    /// A retransmission of a job that is still open adds none.
    pub(super) fn add_job(&mut self, purpose: Purpose, change: Option<SettingFrame>) {
        let get_change = |change: &Option<SettingFrame>| change.as_ref().map(|frame| frame.change.clone());
        let last_equal = self.jobs.jobs.iter().rfind(|job| job.purpose == purpose);
        let is_repeat = last_equal.is_some_and(|job| get_change(&job.change) == get_change(&change));
        if !is_repeat && self.jobs.jobs.len() < MAX_JOB_COUNT {
            self.jobs.jobs.push_back(Job { purpose, change });
        }
    }

    /// Fails unless this port takes changes of settings.
    pub(super) fn check_change_policy(&self) -> Result<(), Reply> {
        self.policy.check_setting()?;
        let reason = "another aircraft has this system ID, so missions and parameters need a signing key";
        if self.other_receivers.is_empty() { Ok(()) } else { Err(Reply::new(CommandResult::Denied, reason)) }
    }

    pub(super) fn create_setting_frame(
        &mut self,
        peer: Peer,
        reception: Reception,
        change: SettingChange,
    ) -> SettingFrame {
        self.last_frame_id.number += 1;
        let (Peer { address, sender }, Reception { order, arrival_unix_ms }) = (peer, reception);
        let (id, aircraft) = (self.last_frame_id, self.aircraft);
        SettingFrame { id, aircraft, address: address.remote, sender, order, arrival_unix_ms, change }
    }

    /// A broadcast changes no aircraft.
    pub(super) fn is_target(&self, message: &MavMessage) -> bool {
        use mavlink::Message;
        let is_read = matches!(message, MavMessage::PARAM_REQUEST_LIST(_) | MavMessage::PARAM_REQUEST_READ(_));
        let system_id = message.target_system_id().map(u32::from);
        (system_id == Some(get_system_id(self.aircraft).into()) || is_read && system_id == Some(0))
            && message.target_component_id().is_some_and(|id| [0, COMPONENT_ID].contains(&id))
    }
}
