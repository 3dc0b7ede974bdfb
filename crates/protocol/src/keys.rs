//! Keys, MACs and signatures.
//!
//! Per-frame messages carry pairwise MACs (0.1 µs each). Commands and receipts are rare and pass through processes
//! that may lie, so they are signed (25 µs to sign, 45 µs to verify).

use std::fmt;

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use gerrow_record::{Digest, Process, Role, Topology};
use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher24;

/// A SipHash-2-4-128 MAC truncated to 96 bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tag(pub [u8; Tag::BYTES]);

impl Tag {
    pub const BYTES: usize = 12;

    /// Compares in constant time.
    pub fn matches(&self, other: &Self) -> bool {
        self.0.iter().zip(other.0).fold(0, |difference, (left, right)| difference | (left ^ right)) == 0
    }
}

/// An Ed25519 signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SignatureBytes(pub [[u8; 32]; 2]);

/// What a digest stands for. It is part of each MAC and signature, so none counts in another context. A datagram's
/// MAC starts with the wire version, which is below these values.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub enum Purpose {
    Sample = 128,
    Vote,
    Binding,
    Seal,
    Command,
    Receipt,
    Release,
}

/// Returns the digest of `bytes`.
pub fn hash_bytes(bytes: &[u8]) -> Digest {
    Digest(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Returns the digest of a message part's encoding.
pub fn hash_value(value: &impl Serialize) -> Digest {
    let mut buffer = [0; 768];
    hash_bytes(postcard::to_slice(value, &mut buffer).expect("every hashed type is bounded below 768 bytes"))
}

/// The keys of one process of one aircraft.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyRing {
    aircraft: u32,
    process: Process,
    topology: Topology,
    /// The key shared with each peer. The process's own slot holds a key that nobody else has.
    mac_keys: [[u8; 16]; Process::PEER_COUNT],
    /// Boxed like `verifying_keys`, since a frame needs neither.
    signing_key: Option<Box<SigningKey>>,
    /// Compressed, since decompressing all of them would slow down each start.
    verifying_keys: Box<[Option<[u8; 32]>; Process::PEER_COUNT]>,
}

/// A [`KeyRing`] as version 1 of the key file holds it: for one lane.
#[derive(Deserialize)]
pub struct KeyRingV1 {
    aircraft: u32,
    process: Process,
    mac_keys: [[u8; 16]; 13],
    signing_key: Option<Box<SigningKey>>,
    verifying_keys: [Option<[u8; 32]>; 13],
}

impl From<KeyRingV1> for KeyRing {
    fn from(ring: KeyRingV1) -> Self {
        Self {
            aircraft: ring.aircraft,
            process: ring.process,
            topology: Topology::ONE_LANE,
            mac_keys: std::array::from_fn(|index| ring.mac_keys.get(index).copied().unwrap_or_default()),
            signing_key: ring.signing_key,
            verifying_keys: std::array::from_fn(|index| ring.verifying_keys.get(index).copied().flatten()).into(),
        }
    }
}

impl KeyRing {
    pub fn get_topology(&self) -> Topology {
        self.topology
    }

    pub fn get_aircraft(&self) -> u32 {
        self.aircraft
    }

    pub fn get_process(&self) -> Process {
        self.process
    }

    /// Returns the MAC of `bytes` under the key shared with `peer`, which must be onboard or the gateway.
    pub fn compute_mac(&self, peer: Process, bytes: &[u8]) -> Tag {
        let hash = SipHasher24::new_with_key(&self.mac_keys[peer.get_index()]).hash(bytes);
        Tag(*hash.as_bytes().first_chunk().expect("a hash has 16 bytes"))
    }

    /// Returns a tag on `digest` that only this process and `peer` can compute, and that any process can relay.
    pub fn compute_tag(&self, peer: Process, purpose: Purpose, digest: Digest) -> Tag {
        self.compute_mac(peer, &encode_statement(purpose, digest))
    }

    pub fn compute_channel_tags(&self, purpose: Purpose, digest: Digest) -> [Tag; 3] {
        Process::CHANNELS.map(|channel| self.compute_tag(channel, purpose, digest))
    }

    pub fn verify_tag(&self, peer: Process, purpose: Purpose, digest: Digest, tag: &Tag) -> bool {
        self.compute_tag(peer, purpose, digest).matches(tag)
    }

    /// Panics in a sensor or a controller, which have no signing key.
    pub fn sign_digest(&self, purpose: Purpose, digest: Digest) -> SignatureBytes {
        let key = self.signing_key.as_ref().expect("this role has a signing key");
        let signature = key.sign(&encode_statement(purpose, digest));
        SignatureBytes([*signature.r_bytes(), *signature.s_bytes()])
    }

    pub fn verify_signature(&self, signer: Process, purpose: Purpose, digest: Digest, bytes: &SignatureBytes) -> bool {
        let signature = Signature::from_components(bytes.0[0], bytes.0[1]);
        self.verifying_keys[signer.get_index()]
            .and_then(|key| VerifyingKey::from_bytes(&key).ok())
            .is_some_and(|key| key.verify_strict(&encode_statement(purpose, digest), &signature).is_ok())
    }
}

impl fmt::Debug for KeyRing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "KeyRing({} of aircraft {})", self.process, self.aircraft)
    }
}

fn encode_statement(purpose: Purpose, digest: Digest) -> [u8; 17] {
    let mut statement = [purpose as u8; 17];
    statement[1..].copy_from_slice(&digest.0);
    statement
}

/// Returns the key rings of an aircraft's onboard processes and of its gateway, by process index. No key is shared
/// between aircraft, and no ring reveals `fleet_secret`.
pub fn derive_key_rings(fleet_secret: &[u8], aircraft: u32, topology: Topology) -> Vec<KeyRing> {
    let root = blake3::derive_key("gerrow 2027-01-06 fleet keys", fleet_secret);
    let derive_key = |kind: u8, first: usize, second: usize| {
        let context = [&aircraft.to_le_bytes()[..], &[kind, first as u8, second as u8]].concat();
        *blake3::keyed_hash(&root, &context).as_bytes()
    };
    let signing_keys: [_; Process::PEER_COUNT] = std::array::from_fn(|index| {
        let process = Process::from_index(index).filter(|&process| topology.has_peer(process))?;
        let signs = !matches!(process.get_role(), Role::Sensor(_) | Role::Controller(_));
        signs.then(|| Box::new(SigningKey::from_bytes(&derive_key(0, index, index))))
    });
    let verifying_keys = signing_keys.each_ref().map(|key| Some(key.as_ref()?.verifying_key().to_bytes()));
    let create_ring = |(index, process): (usize, Process)| {
        let mac_keys = std::array::from_fn(|peer| {
            *derive_key(1, index.min(peer), index.max(peer)).first_chunk().expect("a key has 32 bytes")
        });
        let (signing_key, verifying_keys) = (signing_keys[index].clone(), Box::new(verifying_keys));
        KeyRing { aircraft, process, topology, mac_keys, signing_key, verifying_keys }
    };
    topology.iter_peers().enumerate().map(create_ring).collect()
}
