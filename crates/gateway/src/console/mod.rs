//! The web console's static files, embedded from `crates/gateway/console`.

use axum::Router;
use axum::extract::State;
use axum::http::header;
use axum::routing::get;

use crate::Gateway;

/// No inline code, no origin but the gateway's replicas, and no way to turn a string into markup or to frame the page.
fn format_security_policy(replica_urls: &[String]) -> String {
    // The policy's grammar has no IPv6 literals, so such a replica is allowed by its port.
    let format_source = |url: &String| match url.split_once(']') {
        Some((_, port)) => format!(" *{port}"),
        None => format!(" {url}"),
    };
    let replica_sources: String = replica_urls.iter().map(format_source).collect();
    format!(
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
         connect-src 'self'{replica_sources}; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
         require-trusted-types-for 'script'; trusted-types 'none'"
    )
}

/// Expands to the URL path, the content type and the contents of each file.
macro_rules! embed_assets {
    ($($content_type:literal: $($name:literal),+;)+) => {
        [$($((concat!("/console/", $name), $content_type, include_str!(concat!("../../console/", $name)))),+),+]
    };
}

/// Returns the routes of `/` and its assets. They are served without a token; a page sends `Authorization: Bearer`
/// to the API, and `GET /v1/operator` tells it its rights, or 401.
pub fn create_router() -> Router<Gateway> {
    let page = ("/", "text/html; charset=utf-8", include_str!("../../console/index.html"));
    let assets = embed_assets! {
        "image/svg+xml": "icon.svg";
        "text/css; charset=utf-8": "style.css", "map.css";
        "text/plain; charset=utf-8": "vendor/LICENSES.txt";
        "application/json": "vendor/airports.json", "vendor/countries.json";
        "text/javascript; charset=utf-8":
            "map.js", "map-base.js", "map-canvas.js", "map-flight.js", "map-route.js", "signals.js", "signal-plots.js",
            "vendor/openlayers.js";
        "text/javascript; charset=utf-8":
            "actions.js", "aircraft.js", "alerts.js", "api.js", "command.js", "connection.js", "dialog.js", "dom.js",
            "effects.js", "events.js", "fleet.js", "forms.js", "hazards.js", "history.js", "ids.js", "input.js",
            "limiter.js",
            "main.js", "outcomes.js", "plot.js", "polling.js", "processes.js", "route.js", "search.js", "setpoints.js",
            "storage.js", "submissions.js", "table.js", "telemetry.js";
    };
    assets.into_iter().chain([page]).fold(Router::new(), |router, (path, content_type, contents)| {
        let serve_asset = async move |State(gateway): State<Gateway>| {
            let policy = [(header::CONTENT_SECURITY_POLICY, format_security_policy(&gateway.list_replica_urls()))];
            (policy, [(header::CONTENT_TYPE, content_type), (header::CACHE_CONTROL, "no-cache")], contents)
        };
        router.route(path, get(serve_asset))
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn policy_allows_connections_to_the_replicas_only() {
        let policy = super::format_security_policy(&["http://g0:8080".into(), "http://[::1]:8081".into()]);
        assert!(policy.contains("; connect-src 'self' http://g0:8080 *:8081; "), "{policy}");
    }
}
