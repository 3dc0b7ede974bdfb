//! Who may send a request.
//!
//! On loopback no token is needed by default, so the danger is a page from another site in the operator's browser.
//! Its requests carry that site's `Origin`. If it has rebound its DNS name to 127.0.0.1, they carry that name as `Host`.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, Method};
use axum::middleware::Next;
use axum::response::Response;
use tokio::time::{Instant, timeout};
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};

use crate::Gateway;
use crate::api::ApiError;
use crate::operators::{Authenticator, Operator};

const PROXY_ADVICE: &str = "Behind a proxy, the gateway needs operator tokens; see `gerrow token add`";
/// These report that a replica has no majority, so it serves them to the tokens that it last knew.
const DIAGNOSTIC_PATHS: [&str; 2] = ["/metrics", "/v1/gateway"];
const DIAGNOSTIC_MERGE_TIMEOUT: Duration = Duration::from_millis(250);

/// Marks an anonymous submission at the leader. Its driver orders it with the first token, so it waits for no merge.
#[derive(Clone)]
pub struct DeferredTokenCheck;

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

/// Attaches the request's [`Operator`]. Every operator has the right to view.
pub async fn identify_operator(
    State((gateway, authenticator)): State<(Gateway, Arc<Authenticator>)>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let is_read = [Method::GET, Method::HEAD].contains(request.method());
    let is_submission = request.method() == Method::POST && request.uri().path().ends_with("/commands");
    let has_credentials = request.headers().contains_key(AUTHORIZATION);
    let merge = authenticator.wait_until_current(&gateway, Instant::now());
    match authenticate_headers(&authenticator, request.headers()) {
        Err(error) if !has_credentials => return Err(error),
        Ok(_) if is_read && !authenticator.requires_token() => {}
        Ok(_) if is_read && DIAGNOSTIC_PATHS.contains(&request.uri().path()) => {
            let _ = timeout(DIAGNOSTIC_MERGE_TIMEOUT, merge).await;
        }
        Ok(_) if is_submission && !has_credentials && gateway.is_leader() => {
            request.extensions_mut().insert(DeferredTokenCheck);
        }
        _ => merge.await?,
    }
    let operator = authenticate_headers(&authenticator, request.headers())?;
    request.extensions_mut().insert(operator);
    Ok(next.run(request).await)
}

pub fn authenticate_headers(authenticator: &Authenticator, headers: &HeaderMap) -> Result<Operator, ApiError> {
    let credentials = get_header(headers, AUTHORIZATION).and_then(|value| value.split_once(' '));
    let token = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map(|(_, token)| token.trim());
    authenticator.authenticate_token(token)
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
