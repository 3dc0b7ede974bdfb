//! Who may send a request.
//!
//! On loopback no token is needed by default, so the danger is a page from another site in the operator's browser.
//! Its requests carry that site's `Origin`. If it has rebound its DNS name to 127.0.0.1, they carry that name as `Host`.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, Method};
use axum::middleware::Next;
use axum::response::Response;
use gerrow_api::ApiError;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};

use crate::Gateway;
use crate::operators::{Authenticator, Operator, TokenHash};

const PROXY_ADVICE: &str =
    "Behind a proxy, the gateway must require tokens; see `--require-tokens` and `gerrow token add`";
/// These report that a replica has no majority, so it serves them to the tokens that it last knew.
const DIAGNOSTIC_PATHS: [&str; 2] = ["/metrics", "/v1/gateway"];
const DIAGNOSTIC_REFRESH_TIMEOUT: Duration = Duration::from_millis(250);

/// Lets the console of one replica use the others.
pub fn create_cors_layer(gateway: Gateway) -> CorsLayer {
    CorsLayer::new()
        .allow_origin(AllowOrigin::predicate(move |origin, _| is_replica_origin(&gateway, origin.as_bytes())))
        .allow_methods([Method::GET, Method::POST, Method::DELETE])
        .allow_headers(AllowHeaders::mirror_request())
        .max_age(Duration::from_secs(600))
}

fn is_replica_origin(gateway: &Gateway, origin: &[u8]) -> bool {
    gateway.list_replica_urls().iter().any(|url| has_origin(url, origin))
}

/// A browser omits the scheme's default port from `origin`.
fn has_origin(url: &str, origin: &[u8]) -> bool {
    url.strip_suffix(":80").unwrap_or(url).as_bytes().eq_ignore_ascii_case(origin)
}

/// Refuses a request that a page from another site has caused.
pub async fn check_origin(
    State((gateway, authenticator)): State<(Gateway, Arc<Authenticator>)>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    // A browser never attaches a token by itself, so a gateway that requires one works behind any proxy.
    if !authenticator.requires_token() {
        let host = get_header(request.headers(), HOST).unwrap_or_default();
        if !is_loopback_host(host) {
            return Err(ApiError::Forbidden(format!(
                "Host is {host:?}; expected localhost or a loopback address. {PROXY_ADVICE}"
            )));
        }
        if let Some(origin) = get_header(request.headers(), ORIGIN)
            && !origin.split_once("://").is_some_and(|(_, authority)| authority.eq_ignore_ascii_case(host))
            && !is_replica_origin(&gateway, origin.as_bytes())
        {
            return Err(ApiError::Forbidden(format!("Origin is {origin:?}; expected http://{host}. {PROXY_ADVICE}")));
        }
    }
    Ok(next.run(request).await)
}

/// What identifies a client. No token leaves the replica that has received it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credential {
    pub token_hash: Option<TokenHash>,
    /// The client, as the gateway that has forwarded its request knows it.
    pub forwarded_operator: Option<Operator>,
}

impl Credential {
    pub fn from_parts(parts: &Parts) -> Self {
        parts.extensions.get().cloned().unwrap_or_else(|| {
            let credentials = get_header(&parts.headers, AUTHORIZATION).and_then(|value| value.split_once(' '));
            let token = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
            Self { token_hash: token.map(|(_, token)| TokenHash::hash_token(token.trim())), forwarded_operator: None }
        })
    }

    /// A gateway that requires no token must not raise the rights that another has found.
    pub fn authenticate_client(&self, authenticator: &Authenticator) -> Result<Operator, ApiError> {
        let forwarded_operator = self.forwarded_operator.clone().filter(|_| !authenticator.requires_token());
        forwarded_operator.map_or_else(|| authenticator.authenticate_token(self.token_hash), Ok)
    }
}

/// Attaches the request's [`Operator`] and [`Credential`]. Every operator has the right to view.
pub async fn identify_operator(
    State(authenticator): State<Arc<Authenticator>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (mut parts, body) = request.into_parts();
    let (operator, credential) = (identify_client(&authenticator, &parts).await?, Credential::from_parts(&parts));
    parts.extensions.insert(operator);
    parts.extensions.insert(credential);
    Ok(next.run(Request::from_parts(parts, body)).await)
}

pub async fn identify_client(authenticator: &Authenticator, parts: &Parts) -> Result<Operator, ApiError> {
    let (is_read, credential) = ([Method::GET, Method::HEAD].contains(&parts.method), Credential::from_parts(parts));
    // Without a token, the answer does not depend on the operators.
    if let Some(token_hash) = credential.token_hash {
        let refresh = authenticator.wait_until_current(Instant::now());
        // Only a current replica can tell that a token is unknown, so any other replies with the cause of its outage.
        if is_read && DIAGNOSTIC_PATHS.contains(&parts.uri.path()) && authenticator.has_seen_token(token_hash) {
            let _ = timeout(DIAGNOSTIC_REFRESH_TIMEOUT, refresh).await;
        } else {
            refresh.await?;
        }
    }
    credential.authenticate_client(authenticator)
}

/// Returns a value that is not ASCII as empty, so that it fails the checks and does not count as absent.
fn get_header(headers: &HeaderMap, name: HeaderName) -> Option<&str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

fn is_loopback_host(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost") || name.parse::<IpAddr>().is_ok_and(|ip| ip.to_canonical().is_loopback())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn origin_of_a_replica_on_port_80_has_no_port() {
        assert!(has_origin("http://10.0.0.80:80", b"http://10.0.0.80"));
        assert!(has_origin("http://10.0.0.1:8080", b"http://10.0.0.1:8080"));
        assert!(!has_origin("http://10.0.0.1:8080", b"http://10.0.0.1"));
    }
}
