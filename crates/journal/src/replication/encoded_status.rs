//! A status for the followers. The driver encodes it once for all of them, while it is still in that thread's cache.

use std::ops::Range;
use std::sync::Arc;

use gerrow_gateway_core::status_table::TimedStatus;
use gerrow_protocol::wire::append_encoding;

use super::transport::PeerMessage;

/// Exceeds a status of the reference aircraft.
const EXPECTED_STATUS_BYTES: usize = 768;

#[derive(Clone)]
pub struct EncodedStatus {
    pub aircraft: u32,
    /// See [`TimedStatus::time_ns`]. Each follower gets it in its own clock.
    pub time_ns: i64,
    /// The statuses of one refresh share it.
    buffer: Arc<Vec<u8>>,
    range: Range<usize>,
}

pub fn encode_statuses(statuses: &[Arc<TimedStatus>]) -> Vec<EncodedStatus> {
    let mut buffer = Vec::with_capacity(statuses.len() * EXPECTED_STATUS_BYTES);
    let ranges = Vec::from_iter(statuses.iter().map(|timed| {
        let start = buffer.len();
        append_encoding(&mut buffer, &timed.status);
        start..buffer.len()
    }));
    let buffer = Arc::new(buffer);
    let create_status = |(timed, range): (&Arc<TimedStatus>, _)| EncodedStatus {
        aircraft: timed.aircraft,
        time_ns: timed.time_ns,
        buffer: buffer.clone(),
        range,
    };
    statuses.iter().zip(ranges).map(create_status).collect()
}

/// Returns a message that its receiver decodes as [`PeerMessage::Statuses`].
pub fn create_message(statuses: &[EncodedStatus]) -> PeerMessage {
    let mut bytes = Vec::with_capacity(statuses.len() * EXPECTED_STATUS_BYTES);
    append_encoding(&mut bytes, &PeerMessage::Statuses(Vec::new()));
    // The last byte is the length of the empty list.
    bytes.pop();
    append_encoding(&mut bytes, &statuses.len());
    for EncodedStatus { aircraft, time_ns, buffer, range } in statuses {
        append_encoding(&mut bytes, aircraft);
        bytes.extend_from_slice(&buffer[range.clone()]);
        append_encoding(&mut bytes, time_ns);
    }
    PeerMessage::Encoded(bytes)
}

#[cfg(test)]
mod tests {
    use gerrow_gateway_core::test_support::create_healthy_status;
    use gerrow_uplink::AircraftStatus;

    use super::*;

    #[test]
    fn message_has_the_encoding_of_its_statuses() {
        for status_count in [0, 1, 200] {
            let statuses = Vec::from_iter((0..status_count).map(|aircraft| {
                let time_ns = -1000 * i64::from(aircraft);
                let status = AircraftStatus { frame_time_ns: Some(time_ns), ..create_healthy_status() };
                TimedStatus { aircraft, status, time_ns }
            }));
            let encoded = encode_statuses(&Vec::from_iter(statuses.iter().cloned().map(Arc::new)));
            let PeerMessage::Encoded(bytes) = create_message(&encoded) else { panic!("the message is not encoded") };
            assert_eq!(bytes, postcard::to_stdvec(&PeerMessage::Statuses(statuses)).unwrap());
        }
    }
}
