//! Pages of all gateways' commands or events, newest first.

use std::cmp::Reverse;

use axum::Json;
use axum::response::{IntoResponse, Response};
use futures_util::future::join_all;
use gerrow_api::{AircraftEvent, ApiError};
use serde::Deserialize;
use serde_json::{Value, json};

use super::cursor::{END_POSITION, MergedCursor};
use super::{BufferedRequest, Forwarder};
use crate::handle::{DEFAULT_HISTORY_ROWS, MAX_PAGE_ROWS};

pub struct PageKind {
    items_key: &'static str,
    /// The JSON pointer to an item's time.
    time_pointer: &'static str,
    default_limit: u32,
}

pub const COMMANDS: PageKind =
    PageKind { items_key: "commands", time_pointer: "/stages/0/time_unix_us", default_limit: DEFAULT_HISTORY_ROWS };
pub const EVENTS: PageKind =
    PageKind { items_key: "events", time_pointer: "/time_unix_us", default_limit: MAX_PAGE_ROWS };

impl PageKind {
    fn get_items<'a>(&self, page: &'a Value) -> &'a [Value] {
        page[self.items_key].as_array().map_or(&[], Vec::as_slice)
    }

    /// Returns the items that are next in time, at most `limit`, each with the index of its page. It keeps each page's
    /// order, and stops where a gateway's following page could hold a newer item.
    fn merge_items<'a>(&self, pages: &'a [Value], limit: usize) -> Vec<(usize, &'a Value)> {
        let mut remainders = Vec::from_iter(pages.iter().map(|page| self.get_items(page)));
        let mut items = Vec::new();
        while items.len() < limit
            && !pages.iter().zip(&remainders).any(|(page, rest)| rest.is_empty() && !page["next"].is_null())
        {
            let heads = remainders.iter().enumerate().filter_map(|(index, rest)| Some((index, rest.first()?)));
            let Some(head) =
                heads.min_by_key(|(_, item)| Reverse(item.pointer(self.time_pointer).and_then(Value::as_u64)))
            else {
                break;
            };
            remainders[head.0] = &remainders[head.0][1..];
            items.push(head);
        }
        items
    }
}

impl Forwarder {
    /// The owners must be current, and precede the first page, so that each has every earlier row.
    async fn create_cursor(&self) -> Result<MergedCursor, ApiError> {
        let peers = || self.peers.iter().flatten();
        // The page's request reports an unreachable gateway.
        let (roster, _) =
            tokio::join!(self.gateway.fetch_current_roster(), join_all(peers().map(|peer| peer.refresh_aircraft())));
        let (roster, own_aircraft) = (roster?, self.gateway.list_owned_aircraft());
        let last_aircraft = peers().filter_map(|peer| peer.find_last_aircraft()).chain(own_aircraft).max();
        let owners = (0..=last_aircraft.unwrap_or(0)).map(|aircraft| self.find_history_owner(&roster, aircraft));
        Ok(MergedCursor { positions: vec![String::new(); self.peers.len()], owners: owners.collect() })
    }

    pub(super) async fn merge_pages(&self, request: BufferedRequest, kind: &PageKind) -> Result<Response, ApiError> {
        let MergedCursor { positions: mut cursors, mut owners } = match request.find_parameter("before") {
            Some(before) => MergedCursor::parse_text(&before, self.peers.len()).ok_or_else(|| {
                ApiError::Invalid(format!("before is {before:?}; expected the `next` of the previous page"))
            })?,
            None => self.create_cursor().await?,
        };
        let limit = request.find_parameter("limit").map_or(Ok(kind.default_limit), |text| text.parse());
        let limit = limit.map_err(|error| ApiError::Invalid(format!("limit: {error}")))? as usize;
        let fetch_pages =
            |limits: Vec<Option<usize>>| {
                join_all(limits.into_iter().zip(&cursors).enumerate().map(|(index, (limit, cursor))| {
                    let request =
                        request.clone().replace_parameter("before", Some(cursor).filter(|cursor| !cursor.is_empty()));
                    async move {
                        Some(self.fetch_json::<Value>(index, request.replace_parameter("limit", Some(limit?))).await)
                    }
                }))
            };
        let (mut pages, mut unreachable_gateways) = (vec![Value::Null; cursors.len()], Vec::new());
        let mut limits = Vec::from_iter(cursors.iter().map(|cursor| (cursor != END_POSITION).then_some(limit)));
        let mut item_counts = Vec::new();
        // Only a gateway knows the cursor within its page, so the second round fetches exactly the items that are used.
        for _ in 0..2 {
            for (index, result) in fetch_pages(limits).await.into_iter().enumerate() {
                match result {
                    None => {}
                    Some(Ok(page)) => pages[index] = page,
                    Some(Err(response)) if index == self.get_own_index() || response.status() == 400 => {
                        return Ok(response);
                    }
                    Some(Err(response)) => {
                        pages[index] = Value::Null;
                        unreachable_gateways.push(self.describe_failure(index, response).await);
                    }
                }
            }
            if item_counts.is_empty() {
                item_counts = vec![0; pages.len()];
                kind.merge_items(&pages, limit).iter().for_each(|(index, _)| item_counts[*index] += 1);
            }
            let select_limit = |(page, &count)| (1..kind.get_items(page).len()).contains(&count).then_some(count);
            limits = pages.iter().zip(&item_counts).map(select_limit).collect();
        }
        for ((page, cursor), count) in pages.iter_mut().zip(&mut cursors).zip(item_counts) {
            if count == 0 && !kind.get_items(page).is_empty() {
                page[kind.items_key] = json!([]);
            } else {
                *cursor = page["next"].as_u64().map_or(END_POSITION.into(), |next| next.to_string());
            }
            page["next"] = Value::Null;
        }
        // Each gateway that has served an aircraft has its earlier rows, which replace those of an unreachable owner.
        for owner in &mut owners {
            owner.take_if(|owner| unreachable_gateways.iter().any(|other| other.index == *owner));
        }
        let is_copy = |(index, item): &(usize, &Value)| {
            if AircraftEvent::deserialize(*item).is_ok_and(|event| event.is_about_gateway()) {
                return false;
            }
            let owner = item["aircraft"].as_u64().and_then(|aircraft| *owners.get(aircraft as usize)?);
            owner.is_some_and(|owner| owner != *index)
        };
        let items = kind.merge_items(&pages, limit).into_iter().filter(|entry| !is_copy(entry));
        let items = Vec::from_iter(items.map(|(_, item)| item));
        let next = MergedCursor { positions: cursors, owners }.format_text();
        let mut merged = json!({kind.items_key: items, "next": next});
        if kind.items_key == COMMANDS.items_key {
            merged["incomplete_aircraft"] =
                pages.iter().filter_map(|page| page["incomplete_aircraft"].as_array()).flatten().cloned().collect();
        }
        if pages.iter().any(|page| page["is_recovering"] == true) {
            merged["is_recovering"] = true.into();
        }
        if !unreachable_gateways.is_empty() {
            merged["unreachable_gateways"] = json!(unreachable_gateways);
        }
        Ok(Json(merged).into_response())
    }
}
