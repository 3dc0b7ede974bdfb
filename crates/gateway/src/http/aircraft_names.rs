//! Extractors that take a tail number in place of an aircraft's number.

use std::collections::HashMap;

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::Uri;
use axum::http::request::Parts;
use gerrow_api::ApiError;
use gerrow_record::AircraftName;
use serde::de::DeserializeOwned;

use crate::Gateway;
use crate::handle::Roster;

const PARAMETER_NAME: &str = "aircraft";

fn parse_name(text: &str) -> Result<AircraftName, ApiError> {
    text.parse().map_err(|error| ApiError::Invalid(format!("{PARAMETER_NAME}: {error}")))
}

/// As [`Roster::resolve_aircraft`], for a submission or a filter, in which an unknown aircraft gives status 400.
pub fn resolve_in_roster(roster: &Roster, name: &AircraftName) -> Result<u32, ApiError> {
    roster.resolve_aircraft(name).map_err(|error| ApiError::Invalid(error.to_string()))
}

pub async fn resolve_argument(gateway: &Gateway, name: &AircraftName) -> Result<u32, ApiError> {
    resolve_in_roster(&*gateway.fetch_roster([name].into_iter()).await?, name)
}

/// The path's `{aircraft}`.
pub struct AircraftPath(pub AircraftName);

impl FromRequestParts<Gateway> for AircraftPath {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, gateway: &Gateway) -> Result<Self, ApiError> {
        let parameters = Path::<HashMap<String, String>>::from_request_parts(parts, gateway).await?;
        parse_name(&parameters[PARAMETER_NAME]).map(Self)
    }
}

/// A query whose optional `aircraft` has been resolved to a number.
pub struct AircraftQuery<T>(pub T);

impl<T: DeserializeOwned> FromRequestParts<Gateway> for AircraftQuery<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, gateway: &Gateway) -> Result<Self, ApiError> {
        let mut pairs = Vec::from_iter(form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes()));
        if let Some((_, value)) = pairs.iter_mut().find(|(key, _)| key == PARAMETER_NAME) {
            *value = resolve_argument(gateway, &parse_name(value)?).await?.to_string().into();
        }
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish();
        let uri = Uri::try_from(format!("/?{query}"));
        Ok(Self(Query::try_from_uri(&uri.map_err(|error| ApiError::Invalid(error.to_string()))?)?.0))
    }
}
