//! The rows of an aircraft's tables, of which its status and its commands have only the digests.

use axum::Json;
use axum::extract::State;
use gerrow_api::{ApiError, ErrorBody, TableRows};
use gerrow_gateway_core::operation::{self, Operation};
use gerrow_law::TableContent;
use gerrow_law::definition::get_definition;

use super::aircraft_names::AircraftPath;
use super::routes::{PathResult, Reply};
use crate::Gateway;

/// Get the rows of a table, such as the route
///
/// `name` is the `setting` of an action of `/v1/dictionary` whose `shape` is `table`.
#[utoipa::path(get, path = "/v1/aircraft/{aircraft}/tables/{name}", params(("aircraft" = u32, Path), ("name" = String, Path)),
    responses(
        (status = 200, description = "The rows of the latest executed command", body = TableRows),
        (status = 404, description = "No table has this name, or the journal has lost the rows", body = ErrorBody),
        (status = 503, description = "The aircraft has not reported its settings", body = ErrorBody),
    ))]
pub async fn get_table(
    State(gateway): State<Gateway>,
    AircraftPath(aircraft): AircraftPath,
    path: PathResult<(String, String)>,
) -> Reply<TableRows> {
    let (aircraft, (_, name)) = (gateway.resolve_aircraft(&aircraft).await?, path?.0);
    let mut tables = get_definition().actions.iter().enumerate().filter(|(_, action)| action.is_table());
    let found = tables.find(|(_, action)| action.setting.as_ref().is_some_and(|setting| setting.name == name));
    let (index, action) =
        found.ok_or_else(|| ApiError::NotFound(format!("no table is named {name:?}; see /v1/dictionary")))?;
    let operation::Reply::Settings(settings) = gateway.query_leader(Operation::GetSettings { aircraft }).await? else {
        unreachable!("a request for the settings is answered with them")
    };
    let Some(digest) =
        settings.words.get_value(index).get_digest().filter(|&digest| digest != TableContent::EMPTY_DIGEST)
    else {
        return Ok(Json(TableRows { digest: None, rows: Vec::new() }));
    };
    let table = settings.tables.iter().find(|table| table.get_digest() == digest).ok_or_else(|| {
        ApiError::NotFound(format!("the journal lacks the rows {digest} of {name}; send {} again", action.name))
    })?;
    Ok(Json(TableRows { digest: Some(digest.to_string()), rows: action.format_table(table) }))
}
