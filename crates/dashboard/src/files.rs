//! The page's files.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const SCRIPT: &str = "text/javascript; charset=utf-8";
/// The page loads nothing from anywhere else, and no other page may frame it.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'";

const FILES: [(&str, &str, &str); 13] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/dashboard/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/dashboard/style.css", "text/css; charset=utf-8", include_str!("../page/style.css")),
    ("/dashboard/chart.js", SCRIPT, include_str!("../page/chart.js")),
    ("/dashboard/format.js", SCRIPT, include_str!("../page/format.js")),
    ("/dashboard/lineage.js", SCRIPT, include_str!("../page/lineage.js")),
    ("/dashboard/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/dashboard/overview.js", SCRIPT, include_str!("../page/overview.js")),
    ("/dashboard/paint.js", SCRIPT, include_str!("../page/paint.js")),
    ("/dashboard/panels.js", SCRIPT, include_str!("../page/panels.js")),
    ("/dashboard/records.js", SCRIPT, include_str!("../page/records.js")),
    ("/dashboard/trend.js", SCRIPT, include_str!("../page/trend.js")),
    ("/dashboard/view.js", SCRIPT, include_str!("../page/view.js")),
];

pub(crate) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |routes, (path, content_type, text)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        routes.route(path, get((headers, text)))
    })
}
