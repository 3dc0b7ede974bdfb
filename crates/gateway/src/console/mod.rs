//! The web console's static files, embedded from `crates/gateway/console`.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// No inline code, no other origin, and no way to turn a string into markup or to frame the page.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

/// Expands to the URL path, the content type and the contents of each file.
macro_rules! embed_assets {
    ($($content_type:literal: $($name:literal),+;)+) => {
        [$($((concat!("/console/", $name), $content_type, include_str!(concat!("../../console/", $name)))),+),+]
    };
}

/// Returns the routes of `/` and its assets. They are served without a token; a page sends `Authorization: Bearer`
/// to the API, and `GET /v1/operator` tells it its rights, or 401.
pub fn create_router() -> Router {
    let page = ("/", "text/html; charset=utf-8", include_str!("../../console/index.html"));
    let assets = embed_assets! {
        "image/svg+xml": "icon.svg";
        "text/css; charset=utf-8": "style.css";
        "text/javascript; charset=utf-8":
            "aircraft.js", "api.js", "command.js", "dom.js", "fleet.js", "history.js", "main.js", "plot.js";
    };
    assets.into_iter().chain([page]).fold(Router::new(), |router, (path, content_type, contents)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, contents)))
    })
}
