//! The mission protocol, for the setting with the role `Route`.
//!
//! An upload exists only in its port's memory until its last item, and is then one command. So whatever is killed, the aircraft has
//! the old route or the new one.
//!
//! A port acknowledges an upload once. A repeated item could belong to a later upload that has begun at another replica.

use std::time::Duration;

use gerrow_api::AircraftDetail;
use gerrow_law::definition::ActionRole;
use gerrow_law::{Argument, SettingValues, SettingWords, TableContent};
use gerrow_record::CommandAction;
use mavlink::dialects::common::{
    MISSION_ACK_DATA, MISSION_COUNT_DATA, MISSION_CURRENT_DATA, MISSION_ITEM_INT_DATA as MissionItem,
    MISSION_REQUEST_INT_DATA, MavCmd, MavFrame, MavMessage, MavMissionResult, MavMissionType, MissionState,
};

use super::jobs::{Peer, Purpose, Reception};
use super::{MAX_CLIENT_COUNT, Port};
use crate::forwarding::{CommandResult, FrameOrder, Reply, SettingChange};
use crate::mission_items::{MissionError, RouteLayout, Waypoint};

const ROUTE_TYPE: MavMissionType = MavMissionType::MAV_MISSION_TYPE_MISSION;
/// From the protocol's specification.
const ITEM_TIMEOUT: Duration = Duration::from_millis(250);
/// A client that begins another upload must not continue this one, even if this port misses its `MISSION_COUNT`.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(3);

enum Transfer {
    Receiving(Upload),
    Submitted(Vec<MissionItem>, Vec<Waypoint>),
    /// The route as it was at the client's `MISSION_REQUEST_LIST`.
    Sending(Vec<MissionItem>),
}

struct Upload {
    item_count: usize,
    items: Vec<MissionItem>,
    progress_time: Duration,
    request_time: Duration,
}

pub struct Missions {
    /// The latest is last.
    transfers: Vec<(Peer, Transfer)>,
    /// Of the latest upload's waypoints, in which a download is given too.
    frame: MavFrame,
    /// The route's digest and its items, for `MISSION_CURRENT`.
    route: Option<(Argument, Vec<MissionItem>)>,
}

impl Default for Missions {
    fn default() -> Self {
        Self { transfers: Vec::new(), frame: MavFrame::MAV_FRAME_GLOBAL, route: None }
    }
}

impl Missions {
    fn take_transfer(&mut self, peer: Peer) -> Option<Transfer> {
        self.transfers.extract_if(.., |(other, _)| *other == peer).next().map(|(_, transfer)| transfer)
    }

    fn set_transfer(&mut self, peer: Peer, transfer: Transfer) {
        self.take_transfer(peer);
        self.transfers.drain(..self.transfers.len().saturating_sub(MAX_CLIENT_COUNT - 1));
        self.transfers.push((peer, transfer));
    }

    /// Returns `None` if the journal lacks the rows.
    fn format_route(&self, settings: &SettingValues) -> Option<Vec<MissionItem>> {
        let digest = find_value(&settings.words, ActionRole::Route)?.get_digest()?;
        let empty = TableContent::new(Vec::new());
        let table = settings.tables.iter().chain([&empty]).find(|table| table.get_digest() == digest)?;
        Some(find_layout(Some(&settings.words))?.format_items(table, self.frame))
    }
}

fn find_value(settings: &SettingWords, role: ActionRole) -> Option<Argument> {
    Some(settings.get_value(CommandAction::find_by_role(role)?.get_setpoint_index()?))
}

fn find_layout(settings: Option<&SettingWords>) -> Option<RouteLayout<'static>> {
    let find_setting = |action: CommandAction| Some(settings?.get_value(action.get_setpoint_index()?));
    Some(RouteLayout::new(CommandAction::find_by_role(ActionRole::Route)?, find_setting))
}

/// A retransmission has the same content, and NaN is equal to itself here.
fn is_same_item(first: &MissionItem, second: &MissionItem) -> bool {
    let get_key = |item: &MissionItem| {
        (item.command, item.frame, item.x, item.y, [item.param1, item.param2, item.param3, item.z].map(f32::to_bits))
    };
    get_key(first) == get_key(second)
}

impl Port {
    pub(super) fn handle_mission_message(
        &mut self,
        now: Duration,
        peer: Peer,
        reception: Reception,
        message: MavMessage,
    ) {
        use MavMessage::*;
        match message {
            // It may belong to an earlier upload.
            MISSION_COUNT(_) | MISSION_CLEAR_ALL(_) | MISSION_ITEM_INT(_)
                if reception.order == FrameOrder::Overtaken => {}
            MISSION_COUNT(request) => {
                self.start_upload(now, peer, reception, request.mission_type, request.count.into())
            }
            MISSION_CLEAR_ALL(request) => self.start_upload(now, peer, reception, request.mission_type, 0),
            MISSION_ITEM_INT(item) if item.mission_type == ROUTE_TYPE => self.add_item(now, peer, reception, item),
            MISSION_REQUEST_LIST(request) if request.mission_type == ROUTE_TYPE && find_layout(None).is_some() => {
                self.add_job(Purpose::ListItems(peer), None)
            }
            MISSION_REQUEST_LIST(request) => self.send_count(peer, request.mission_type, 0),
            MISSION_REQUEST_INT(request) if request.mission_type == ROUTE_TYPE => self.send_item(peer, request.seq),
            // It ends a download, or cancels an upload.
            MISSION_ACK(request) if request.mission_type == ROUTE_TYPE => drop(self.missions.take_transfer(peer)),
            _ => {}
        }
    }

    fn start_upload(
        &mut self,
        now: Duration,
        peer: Peer,
        reception: Reception,
        kind: MavMissionType,
        item_count: usize,
    ) {
        use MavMissionResult::*;
        let is_route = [ROUTE_TYPE, MavMissionType::MAV_MISSION_TYPE_ALL].contains(&kind);
        let Some(layout) = find_layout(None).filter(|_| is_route) else {
            // A ground station also sends its empty fence and its empty list of rally points.
            let result = if item_count == 0 { MAV_MISSION_ACCEPTED } else { MAV_MISSION_UNSUPPORTED };
            return self.send_mission_result(peer, kind, result);
        };
        let max_count = layout.get_max_item_count();
        match self.check_change_policy() {
            Err(reply) => self.refuse_upload(peer, (MAV_MISSION_DENIED, reply.text)),
            Ok(()) if item_count > max_count => self.refuse_upload(
                peer,
                (MAV_MISSION_NO_SPACE, format!("{item_count} items; expected at most {max_count}")),
            ),
            Ok(()) => {
                let upload = Upload { item_count, items: Vec::new(), progress_time: now, request_time: now };
                self.advance_upload(peer, reception, upload);
            }
        }
    }

    fn add_item(&mut self, now: Duration, peer: Peer, reception: Reception, item: MissionItem) {
        let index = usize::from(item.seq);
        match self.missions.take_transfer(peer) {
            Some(Transfer::Receiving(mut upload)) if index == upload.items.len() => {
                upload.items.push(item);
                self.advance_upload(peer, reception, Upload { progress_time: now, request_time: now, ..upload });
            }
            Some(Transfer::Receiving(upload))
                if upload.items.get(index).is_some_and(|known| !is_same_item(known, &item)) =>
            {
                let text = format!("item {index} has changed during the upload");
                self.refuse_upload(peer, (MavMissionResult::MAV_MISSION_ERROR, text));
            }
            // The client has begun another upload, and would take this one's result for that of the other.
            Some(Transfer::Submitted(items, _))
                if !items.get(index).is_some_and(|known| is_same_item(known, &item)) => {}
            Some(transfer) => self.missions.set_transfer(peer, transfer),
            None => {}
        }
    }

    /// Requests the next item, or submits the route.
    fn advance_upload(&mut self, peer: Peer, reception: Reception, upload: Upload) {
        if upload.items.len() < upload.item_count {
            self.request_item(peer, upload.items.len());
            return self.missions.set_transfer(peer, Transfer::Receiving(upload));
        }
        let Some(layout) = find_layout(None) else { return };
        match layout.parse_items(&upload.items) {
            Ok(waypoints) => {
                let waypoint = upload.items.iter().find(|item| item.command == MavCmd::MAV_CMD_NAV_WAYPOINT);
                self.missions.frame = waypoint.map_or(self.missions.frame, |item| item.frame);
                self.missions.set_transfer(peer, Transfer::Submitted(upload.items, waypoints.clone()));
                let frame = self.create_setting_frame(peer, reception, SettingChange::Route(waypoints));
                self.add_job(Purpose::UploadItems(peer), Some(frame));
            }
            Err(error) => self.refuse_upload(peer, error),
        }
    }

    fn refuse_upload(&mut self, peer: Peer, (result, text): MissionError) {
        self.send_text(peer.address, &Reply::new(CommandResult::Denied, text));
        self.send_mission_result(peer, ROUTE_TYPE, result);
        self.missions.take_transfer(peer);
    }

    /// An unknown outcome gets no acknowledgement, and neither does an upload that its client has given up for another transfer.
    pub(super) fn finish_upload(&mut self, peer: Peer, waypoints: &[Waypoint], reply: Option<Reply>) {
        let is_awaited = |(other, transfer): &(Peer, Transfer)| {
            *other == peer && matches!(transfer, Transfer::Submitted(_, submitted) if submitted == waypoints)
        };
        let Some(reply) = reply else { return };
        self.send_text(peer.address, &reply);
        let result = match reply.result.filter(|_| self.missions.transfers.iter().any(is_awaited)) {
            None => return,
            Some(CommandResult::Accepted) => MavMissionResult::MAV_MISSION_ACCEPTED,
            Some(CommandResult::Failed) => MavMissionResult::MAV_MISSION_ERROR,
            Some(_) => MavMissionResult::MAV_MISSION_DENIED,
        };
        self.send_mission_result(peer, ROUTE_TYPE, result);
        self.missions.take_transfer(peer);
    }

    /// Repeats the requests for items that are overdue, and ends the uploads that have stalled.
    pub fn poll_uploads(&mut self, now: Duration) {
        self.codec.set_time(now);
        for (peer, mut transfer) in std::mem::take(&mut self.missions.transfers) {
            if let Transfer::Receiving(upload) = &mut transfer {
                if now.abs_diff(upload.progress_time) > UPLOAD_TIMEOUT {
                    self.send_mission_result(peer, ROUTE_TYPE, MavMissionResult::MAV_MISSION_OPERATION_CANCELLED);
                    continue;
                } else if now.abs_diff(upload.request_time) > ITEM_TIMEOUT.max(self.estimate_round_trip(peer)) {
                    upload.request_time = now;
                    self.request_item(peer, upload.items.len());
                }
            }
            self.missions.transfers.push((peer, transfer));
        }
    }

    pub(super) fn start_download(&mut self, peer: Peer, settings: &SettingValues) {
        let Some(items) = self.missions.format_route(settings) else {
            self.send_text(
                peer.address,
                &Reply::new(CommandResult::Failed, "the gateway's journal lacks the route's rows"),
            );
            return self.send_mission_result(peer, ROUTE_TYPE, MavMissionResult::MAV_MISSION_ERROR);
        };
        self.send_count(peer, ROUTE_TYPE, items.len() as u16);
        self.missions.set_transfer(peer, Transfer::Sending(items));
    }

    fn send_item(&mut self, peer: Peer, seq: u16) {
        let item = self.missions.transfers.iter().find_map(|(other, transfer)| match transfer {
            Transfer::Sending(items) if *other == peer => Some(items.get(usize::from(seq)).cloned()),
            _ => None,
        });
        match item {
            Some(Some(item)) => {
                let (target_system, target_component) = (peer.sender.system_id, peer.sender.component_id);
                let item = MissionItem { target_system, target_component, current: (seq == 0).into(), ..item };
                self.send_messages(peer.address, &[MavMessage::MISSION_ITEM_INT(item)]);
            }
            Some(None) => self.send_mission_result(peer, ROUTE_TYPE, MavMissionResult::MAV_MISSION_INVALID_SEQUENCE),
            // Another replica may serve this download.
            None => {}
        }
    }

    pub(super) fn refresh_route(&mut self, settings: &SettingValues) {
        let items = self.missions.format_route(settings).unwrap_or_default();
        self.missions.route = find_value(&settings.words, ActionRole::Route).map(|digest| (digest, items));
    }

    /// Returns the item to which the aircraft flies, once this port has its route.
    pub(super) fn create_mission_progress(&mut self, status: &AircraftDetail) -> Option<MavMessage> {
        let digest = find_value(status.summary.setpoints.as_ref()?, ActionRole::Route)?;
        let Some((_, items)) = self.missions.route.as_ref().filter(|(known, _)| *known == digest) else {
            self.add_job(Purpose::RefreshRoute, None);
            return None;
        };
        let index = status.telemetry.get(self.active_waypoint_name.as_ref()?).copied().unwrap_or_default();
        let active = items.iter().filter(|item| item.command == MavCmd::MAV_CMD_NAV_WAYPOINT).nth(index as usize);
        let (total, mission_state) = match items.len() {
            0 => (u16::MAX, MissionState::MISSION_STATE_NO_MISSION),
            count => (count as u16, MissionState::MISSION_STATE_UNKNOWN),
        };
        let seq = active.or(items.last()).map_or(0, |item| item.seq);
        Some(MavMessage::MISSION_CURRENT(MISSION_CURRENT_DATA { seq, total, mission_state, ..<_>::default() }))
    }

    fn request_item(&mut self, Peer { address, sender }: Peer, index: usize) {
        let (target_system, target_component) = (sender.system_id, sender.component_id);
        let request =
            MISSION_REQUEST_INT_DATA { seq: index as u16, target_system, target_component, mission_type: ROUTE_TYPE };
        self.send_messages(address, &[MavMessage::MISSION_REQUEST_INT(request)]);
    }

    fn send_count(&mut self, Peer { address, sender }: Peer, mission_type: MavMissionType, count: u16) {
        let (target_system, target_component) = (sender.system_id, sender.component_id);
        let data = MISSION_COUNT_DATA { count, target_system, target_component, mission_type, opaque_id: 0 };
        self.send_messages(address, &[MavMessage::MISSION_COUNT(data)]);
    }

    fn send_mission_result(
        &mut self,
        Peer { address, sender }: Peer,
        mission_type: MavMissionType,
        mavtype: MavMissionResult,
    ) {
        let (target_system, target_component) = (sender.system_id, sender.component_id);
        let data = MISSION_ACK_DATA { target_system, target_component, mavtype, mission_type, opaque_id: 0 };
        self.send_messages(address, &[MavMessage::MISSION_ACK(data)]);
    }
}
