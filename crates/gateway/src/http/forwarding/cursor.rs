//! The cursor of a search over all gateways.
//!
//! Its text has one element for each gateway, separated by commas: that gateway's own cursor, nothing for its first page,
//! or `end`. The last element is [`MergedCursor::owners`] in postcard, deflated and in hexadecimal.

use std::io::Read;

use flate2::Compression;
use flate2::read::{DeflateDecoder, DeflateEncoder};

pub const END_POSITION: &str = "end";
/// Exceeds the size of the owners of the largest fleet.
const MAX_OWNERS_BYTES: u64 = 1 << 20;

#[derive(Debug, PartialEq)]
pub struct MergedCursor {
    /// By gateway index.
    pub positions: Vec<String>,
    /// By aircraft number: the gateway that had the aircraft's whole history when the search began, if that was known.
    /// It keeps those rows after a transfer, whereas the target's position may be past the imported ones.
    pub owners: Vec<Option<usize>>,
}

impl MergedCursor {
    pub fn parse_text(text: &str, gateway_count: usize) -> Option<Self> {
        let (positions, owners) = text.rsplit_once(',')?;
        let positions = Vec::from_iter(positions.split(',').map(String::from));
        let is_valid = |text: &String| text.is_empty() || text == END_POSITION || text.parse::<u64>().is_ok();
        let mut bytes = Vec::new();
        DeflateDecoder::new(&hex::decode(owners).ok()?[..]).take(MAX_OWNERS_BYTES).read_to_end(&mut bytes).ok()?;
        let owners = postcard::from_bytes(&bytes).ok()?;
        (positions.len() == gateway_count && positions.iter().all(is_valid)).then_some(Self { positions, owners })
    }

    /// Returns `None` at the end of the search.
    pub fn format_text(&self) -> Option<String> {
        self.positions.iter().any(|position| position != END_POSITION).then(|| {
            let (owners, mut bytes) = (postcard::to_stdvec(&self.owners).expect("its length is known"), Vec::new());
            DeflateEncoder::new(&owners[..], Compression::default()).read_to_end(&mut bytes).expect("it reads memory");
            format!("{},{}", self.positions.join(","), hex::encode(bytes))
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn cursor_of_a_large_shuffled_fleet_fits_in_a_request() {
        let mut generator = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(0);
        let owners = Vec::from_iter((0..4000).map(|_| Some(generator.random_range(0..8))));
        let cursor = MergedCursor { positions: vec!["7".into(); 8], owners };
        let text = cursor.format_text().unwrap();
        assert!(text.len() < 8000, "{}", text.len());
        assert_eq!(MergedCursor::parse_text(&text, 8), Some(cursor));
        for invalid in [&text[2..], &text[..text.len() - 20], "7,7,7,7,7,7,7,7", ""] {
            assert_eq!(MergedCursor::parse_text(invalid, 8), None);
        }
    }
}
