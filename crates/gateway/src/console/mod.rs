//! The web console's static files.

/// Returns the routes of `/` and its assets. They are served without a token; a page sends `Authorization: Bearer`
/// to the API, and `GET /v1/operator` tells it its rights, or 401.
pub fn create_router() -> axum::Router {
    axum::Router::new()
}
