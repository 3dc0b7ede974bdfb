//! Frame numbers, sequence numbers and digests, by which processes and devices name what they act on.

use std::fmt;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

/// The length of a frame: 50 Hz.
pub const FRAME_NS: i64 = 20_000_000;

/// A frame number: an aircraft's frame time divided by [`FRAME_NS`].
///
/// Arithmetic saturates, because a lying peer can send any number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Frame(pub u64);

impl Frame {
    /// Returns the frame that contains `frame_time_ns`.
    pub fn from_time_ns(frame_time_ns: i64) -> Self {
        Self((frame_time_ns.max(0) / FRAME_NS) as u64)
    }

    /// Returns the frame time of this frame's boundary.
    pub fn get_start_ns(self) -> i64 {
        i64::try_from(self.0).unwrap_or(i64::MAX).saturating_mul(FRAME_NS)
    }

    /// Returns how many frames `self` is after `earlier`, or 0.
    pub fn count_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<u64> for Frame {
    type Output = Self;

    fn add(self, frame_count: u64) -> Self {
        Self(self.0.saturating_add(frame_count))
    }
}

impl Sub<u64> for Frame {
    type Output = Self;

    fn sub(self, frame_count: u64) -> Self {
        Self(self.0.saturating_sub(frame_count))
    }
}

impl fmt::Display for Frame {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The gateway's number for a signed command. It increases for each aircraft, with gaps; 0 is never assigned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Sequence(pub u64);

/// A BLAKE3 hash truncated to 128 bits. Text formats hold it as hexadecimal.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Digest(#[serde(with = "hex_or_bytes")] pub [u8; 16]);

impl Digest {
    /// The parent of an aircraft's first record.
    pub const GENESIS: Self = Self([0; 16]);
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Names a record of an actuator's hash chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChainRecordId {
    pub sequence: Sequence,
    pub digest: Digest,
}

/// Names one unbroken history of a device's memory. It is random. Text formats hold it as hexadecimal.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MemoryId(#[serde(with = "hex_or_bytes")] pub [u8; 8]);

impl MemoryId {
    /// Stands for no memory.
    pub const NONE: Self = Self([0; 8]);
}

impl fmt::Debug for MemoryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

/// Increases when a process of an aircraft is moved to another host, so that a device can refuse the one it replaces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SlotVersion(pub u32);

/// Serde functions for an array of bytes whose length is a multiple of 4. Text formats hold it as hexadecimal.
///
/// Postcard makes a call for each element of an array, and only a float has a fixed size of several bytes. So the bytes pass as
/// `f32` words, which gives the same encoding.
pub mod hex_or_bytes {
    use serde::de::{Error, SeqAccess, Visitor};
    use serde::ser::SerializeTuple;
    use serde::{Deserializer, Serializer};

    #[inline]
    pub fn serialize<S: Serializer, const N: usize>(bytes: &[u8; N], serializer: S) -> Result<S::Ok, S::Error> {
        const { assert!(N.is_multiple_of(4)) };
        if serializer.is_human_readable() {
            let mut digits = [[0; 2]; N];
            hex::encode_to_slice(bytes, digits.as_flattened_mut()).expect("there are two digits for each byte");
            return serializer.serialize_str(str::from_utf8(digits.as_flattened()).expect("the digits are ASCII"));
        }
        let mut words = serializer.serialize_tuple(N / 4)?;
        bytes.as_chunks().0.iter().try_for_each(|&word| words.serialize_element(&f32::from_le_bytes(word)))?;
        words.end()
    }

    #[inline]
    pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(deserializer: D) -> Result<[u8; N], D::Error>
    where
        [u8; N]: hex::FromHex<Error: std::fmt::Display>,
    {
        match deserializer.is_human_readable() {
            true => hex::deserialize(deserializer),
            false => deserializer.deserialize_tuple(N / 4, WordVisitor::<N>),
        }
    }

    struct WordVisitor<const N: usize>;

    impl<'de, const N: usize> Visitor<'de> for WordVisitor<N> {
        type Value = [u8; N];

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(formatter, "{N} bytes")
        }

        #[inline]
        fn visit_seq<A: SeqAccess<'de>>(self, mut words: A) -> Result<[u8; N], A::Error> {
            let mut bytes = [0; N];
            for (index, chunk) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
                let word: f32 = words.next_element()?.ok_or_else(|| A::Error::invalid_length(4 * index, &self))?;
                *chunk = word.to_le_bytes();
            }
            Ok(bytes)
        }
    }

    #[test]
    fn encoding_is_that_of_the_bytes_also_for_a_signaling_nan() {
        let digest =
            super::Digest(*[[1, 0, 0x80, 0x7f], [0xff; 4], [0; 4], [1, 2, 3, 4]].as_flattened().first_chunk().unwrap());
        assert_eq!(postcard::to_stdvec(&digest).unwrap(), digest.0);
        assert_eq!(postcard::from_bytes(&digest.0), Ok(digest));
    }
}
