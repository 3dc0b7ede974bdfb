//! The parsers of a flight record's entries and of its manifest.

#![no_main]

use gerrow_record::{Manifest, decode_entry, encode_entry};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut remaining = input;
    while let Some((time_ns, event)) = decode_entry(&mut remaining) {
        let mut encoded = Vec::new();
        encode_entry(time_ns, &event, &mut encoded);
        assert_eq!(decode_entry(&mut encoded.as_slice()), Some((time_ns, event)));
    }
    if let Some(manifest) = str::from_utf8(input).ok().and_then(|text| Manifest::parse_json(text).ok()) {
        assert!(manifest.host_index < manifest.host_count);
    }
});
