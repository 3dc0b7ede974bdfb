//! Compresses large replies, and the event streams that ask for it.

use std::io::Write;

use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::Request;
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_LENGTH, VARY};
use axum::http::{HeaderMap, HeaderValue};
use axum::middleware::Next;
use axum::response::Response;
use flate2::Compression;
use flate2::write::GzEncoder;
use futures_util::{StreamExt, stream};

use super::{find_preference, run_blocking};

/// A command's reply is smaller.
const MIN_BODY_BYTES: u64 = 4096;
/// The most events that share one flush.
const MAX_FLUSH_CHUNKS: usize = 256;

pub fn accepts_gzip(headers: &HeaderMap) -> bool {
    let lists = headers.get_all(ACCEPT_ENCODING).into_iter().filter_map(|value| value.to_str().ok());
    lists.flat_map(|list| list.split(',')).any(|item| {
        let (coding, weight) = item.split_once(';').unwrap_or((item, ""));
        coding.trim().eq_ignore_ascii_case("gzip") && weight.trim().trim_start_matches("q=").parse() != Ok(0.0)
    })
}

/// Level 1 has only fixed Huffman codes.
fn create_encoder() -> GzEncoder<Vec<u8>> {
    GzEncoder::new(Vec::new(), Compression::new(2))
}

pub fn compress_bytes(bytes: &[u8]) -> Bytes {
    let mut encoder = create_encoder();
    encoder.write_all(bytes).and_then(|()| encoder.finish()).expect("a vector takes every write").into()
}

/// Flushes whenever `body` has no further chunk ready, so that no event waits for the next.
fn compress_stream(body: Body) -> Body {
    let state = Some((body.into_data_stream().ready_chunks(MAX_FLUSH_CHUNKS), create_encoder()));
    Body::from_stream(stream::try_unfold(state, async |state| {
        let Some((mut batches, mut encoder)) = state else { return anyhow::Ok(None) };
        let Some(chunks) = batches.next().await else { return Ok(Some((encoder.finish()?, None))) };
        for chunk in chunks {
            encoder.write_all(&chunk?)?;
        }
        encoder.flush()?;
        Ok(Some((std::mem::take(encoder.get_mut()), Some((batches, encoder)))))
    }))
}

/// Many clients send `Accept-Encoding` and then read a stream's raw bytes, so a stream also needs `Prefer: changes`.
pub async fn compress_response(request: Request, next: Next) -> Response {
    let headers = request.headers();
    let (is_accepted, prefers_changes) = (accepts_gzip(headers), find_preference(headers, "changes").is_some());
    let response = next.run(request).await;
    let byte_count = response.body().size_hint().exact();
    let is_compressible = byte_count.map_or(prefers_changes, |byte_count| byte_count >= MIN_BODY_BYTES);
    if !is_accepted || !is_compressible || response.headers().contains_key(CONTENT_ENCODING) {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    parts.headers.remove(CONTENT_LENGTH);
    parts.headers.insert(CONTENT_ENCODING, HeaderValue::from_static("gzip"));
    parts.headers.append(VARY, ACCEPT_ENCODING.into());
    if byte_count.is_none() {
        return Response::from_parts(parts, compress_stream(body));
    }
    let bytes = to_bytes(body, usize::MAX).await.expect("the body is in memory");
    Response::from_parts(parts, run_blocking(move || compress_bytes(&bytes)).await.into())
}

#[cfg(test)]
mod tests {
    use flate2::write::GzDecoder;

    use super::*;

    #[test]
    fn gzip_is_accepted_unless_its_weight_is_zero() {
        for (value, expected) in [("br, GZIP", true), ("gzip; q=0.5", true), ("gzip;q=0", false), ("identity", false)] {
            let headers = HeaderMap::from_iter([(ACCEPT_ENCODING, HeaderValue::from_static(value))]);
            assert_eq!(accepts_gzip(&headers), expected, "{value}");
        }
    }

    #[tokio::test]
    async fn event_can_be_decompressed_before_the_next_one_is_sent() {
        let events = stream::iter([anyhow::Ok("data: 1\n\n")]).chain(stream::pending());
        let chunk = compress_stream(Body::from_stream(events)).into_data_stream().next().await.unwrap().unwrap();
        let mut decoder = GzDecoder::new(Vec::new());
        decoder.write_all(&chunk).and_then(|()| decoder.flush()).unwrap();
        assert_eq!(decoder.get_ref(), b"data: 1\n\n");
    }
}
