//! Keys, MACs and signatures.
//!
//! Per-frame messages carry pairwise MACs (0.1 µs each). Commands and receipts are rare and pass through processes
//! that may lie, so they are signed (25 µs to sign, 45 µs to verify).

use std::fmt;

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use gerrow_law::surface::LaneVersions;
use gerrow_record::{Digest, LawHash, Process, Role, Topology};
use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher24;

/// A SipHash-2-4-128 MAC truncated to 96 bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tag(#[serde(with = "gerrow_law::hex_or_bytes")] pub [u8; Tag::BYTES]);

impl Tag {
    pub const BYTES: usize = 12;

    /// Compares in constant time.
    pub fn matches(&self, other: &Self) -> bool {
        self.0.iter().zip(other.0).fold(0, |difference, (left, right)| difference | (left ^ right)) == 0
    }
}

/// An Ed25519 signature. Its scalar is below 2^253, and the three bits above that hold the low bits of its key's ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SignatureBytes(pub [[u8; 32]; 2]);

const KEY_ID_SHIFT: u32 = 5;
const KEY_ID_MODULUS: usize = 1 << (8 - KEY_ID_SHIFT);

/// The keys with ID 0, by process index. They are compressed, since decompressing all would slow down each start.
pub type VerifyingKeys = [Option<[u8; 32]>; Process::PEER_COUNT];

/// The actuators' verifying keys with one higher ID, by [`get_receipt_key_index`].
pub type ReceiptKeys = [[u8; 32]; Process::ACTUATORS.len()];

/// Returns `None` unless `process` is an actuator. Any lane may sign a setpoint's receipt, so they share a key.
pub fn get_receipt_key_index(process: Process) -> Option<usize> {
    process.get_lane().map(|_| 0).or(Process::ACTUATORS.iter().position(|&actuator| actuator == process))
}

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
    SettledBelow,
}

/// Returns the digest of `bytes`.
pub fn hash_bytes(bytes: &[u8]) -> Digest {
    Digest(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Returns the digest of a message part's encoding.
pub fn hash_value(value: &impl Serialize) -> Digest {
    match postcard::to_slice(value, &mut [0; 768]) {
        Ok(bytes) => hash_bytes(bytes),
        Err(_) => hash_bytes(&postcard::to_stdvec(value).expect("every hashed type has a known length")),
    }
}

/// The keys of one process of one aircraft.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyRing {
    aircraft: u32,
    process: Process,
    topology: Topology,
    /// The key shared with each peer. The process's own slot holds a key that nobody else has.
    mac_keys: [[u8; 16]; Process::PEER_COUNT],
    /// During a rotation, a second key for each peer. It verifies MACs, and computes none that is sent.
    alternate_mac_keys: Option<Box<[[u8; 16]; Process::PEER_COUNT]>>,
    /// Boxed like `verifying_keys`, since a frame needs neither.
    signing_key: Option<Box<SigningKey>>,
    signing_key_id: usize,
    verifying_keys: Box<VerifyingKeys>,
    /// By key ID, from 1.
    receipt_keys: Vec<ReceiptKeys>,
    version: u64,
    lane_versions: LaneVersions,
    deployed_law: Option<LawHash>,
}

/// What a version of an aircraft's configuration changes in a ring. `None` keeps a key.
#[derive(Default)]
pub struct KeyUpdate {
    pub version: u64,
    /// By process index, the version that put it on its host.
    pub slot_versions: [u64; Process::PEER_COUNT],
    pub mac_keys: [Option<[u8; 16]>; Process::PEER_COUNT],
    /// `None` outside a rotation.
    pub alternate_mac_keys: Option<[Option<[u8; 16]>; Process::PEER_COUNT]>,
    /// With its ID.
    pub signing_key: Option<(usize, [u8; 32])>,
    pub receipt_keys: Vec<ReceiptKeys>,
    pub deployed_law: Option<LawHash>,
}

/// A [`KeyRing`] as versions 2 to 6 of the key file hold it.
#[derive(Deserialize)]
pub struct KeyRingV2 {
    aircraft: u32,
    process: Process,
    topology: Topology,
    mac_keys: [[u8; 16]; Process::PEER_COUNT],
    signing_key: Option<Box<SigningKey>>,
    verifying_keys: VerifyingKeys,
}

impl From<KeyRingV2> for KeyRing {
    fn from(KeyRingV2 { aircraft, process, topology, mac_keys, signing_key, verifying_keys }: KeyRingV2) -> Self {
        Self { signing_key, ..Self::new(aircraft, process, topology, mac_keys, verifying_keys) }
    }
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
        let mac_keys = std::array::from_fn(|index| ring.mac_keys.get(index).copied().unwrap_or_default());
        let verifying_keys = std::array::from_fn(|index| ring.verifying_keys.get(index).copied().flatten());
        let unsigned = Self::new(ring.aircraft, ring.process, Topology::ONE_LANE, mac_keys, verifying_keys);
        Self { signing_key: ring.signing_key, ..unsigned }
    }
}

impl KeyRing {
    /// Returns a ring of version 0 that can't sign.
    pub fn new(
        aircraft: u32,
        process: Process,
        topology: Topology,
        mac_keys: [[u8; 16]; Process::PEER_COUNT],
        verifying_keys: VerifyingKeys,
    ) -> Self {
        Self {
            aircraft,
            process,
            topology,
            mac_keys,
            alternate_mac_keys: None,
            signing_key: None,
            signing_key_id: 0,
            verifying_keys: verifying_keys.into(),
            receipt_keys: Vec::new(),
            version: 0,
            lane_versions: LaneVersions::default(),
            deployed_law: None,
        }
    }

    pub fn with_topology(self, topology: Topology) -> Self {
        Self { topology, ..self }
    }

    pub fn apply_update(&mut self, update: KeyUpdate) {
        let latest =
            self.topology.get_lanes().iter().map(|lane| update.slot_versions[lane.get_index()]).fold(0, u64::max);
        self.lane_versions = LaneVersions { own: update.slot_versions[self.process.get_index()], latest };
        (self.version, self.deployed_law) = (update.version, update.deployed_law);
        let base_keys = self.mac_keys;
        let complete_keys = |keys: [Option<_>; _]| std::array::from_fn(|index| keys[index].unwrap_or(base_keys[index]));
        self.mac_keys = complete_keys(update.mac_keys);
        self.alternate_mac_keys = update.alternate_mac_keys.map(|keys| Box::new(complete_keys(keys)));
        self.receipt_keys = update.receipt_keys;
        if let Some((id, key)) = update.signing_key {
            (self.signing_key_id, self.signing_key) = (id, Some(SigningKey::from_bytes(&key).into()));
        }
    }

    /// Returns the version of the aircraft's configuration for which these are the keys.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    /// Returns the law of the release that the configuration names for this process. A gateway has that of its aircraft.
    pub fn get_deployed_law(&self) -> Option<LawHash> {
        self.deployed_law
    }

    pub(crate) fn get_lane_versions(&self) -> LaneVersions {
        self.lane_versions
    }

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
        compute_keyed_mac(&self.mac_keys[peer.get_index()], bytes)
    }

    /// As [`Self::compute_mac`], under the second key that `peer` may use during a rotation.
    pub fn compute_alternate_mac(&self, peer: Process, bytes: &[u8]) -> Option<Tag> {
        Some(compute_keyed_mac(&self.alternate_mac_keys.as_ref()?[peer.get_index()], bytes))
    }

    pub fn verify_mac(&self, peer: Process, bytes: &[u8], tag: &Tag) -> bool {
        self.compute_mac(peer, bytes).matches(tag)
            || self.compute_alternate_mac(peer, bytes).is_some_and(|expected| expected.matches(tag))
    }

    /// Yields the secret of the ground link's packets that `sender` sends, which is this process or `peer`. During a
    /// rotation, the second one follows.
    pub fn derive_link_keys(&self, peer: Process, sender: Process) -> impl Iterator<Item = [u8; 32]> {
        [&self.mac_keys].into_iter().chain(self.alternate_mac_keys.as_deref()).map(move |keys| {
            let material = [&keys[peer.get_index()][..], &[sender.get_index() as u8]].concat();
            blake3::derive_key("gerrow 2027-01-09 ground link", &material)
        })
    }

    /// Returns a tag on `digest` that only this process and `peer` can compute, and that any process can relay.
    pub fn compute_tag(&self, peer: Process, purpose: Purpose, digest: Digest) -> Tag {
        self.compute_mac(peer, &encode_statement(purpose, digest))
    }

    pub fn compute_channel_tags(&self, purpose: Purpose, digest: Digest) -> [Tag; 3] {
        Process::CHANNELS.map(|channel| self.compute_tag(channel, purpose, digest))
    }

    pub fn verify_tag(&self, peer: Process, purpose: Purpose, digest: Digest, tag: &Tag) -> bool {
        self.verify_mac(peer, &encode_statement(purpose, digest), tag)
    }

    /// A sensor, a controller, and a channel that has moved or was added in flight have no signing key.
    pub fn has_signing_key(&self) -> bool {
        self.signing_key.is_some()
    }

    /// Panics unless [`Self::has_signing_key`].
    pub fn sign_digest(&self, purpose: Purpose, digest: Digest) -> SignatureBytes {
        let key = self.signing_key.as_ref().expect("this role has a signing key");
        let signature = key.sign(&encode_statement(purpose, digest));
        let mut scalar = *signature.s_bytes();
        scalar[31] |= ((self.signing_key_id % KEY_ID_MODULUS) as u8) << KEY_ID_SHIFT;
        SignatureBytes([*signature.r_bytes(), scalar])
    }

    pub fn verify_signature(&self, signer: Process, purpose: Purpose, digest: Digest, bytes: &SignatureBytes) -> bool {
        let [point, mut scalar] = bytes.0;
        let first_id = usize::from(scalar[31] >> KEY_ID_SHIFT);
        scalar[31] &= (1 << KEY_ID_SHIFT) - 1;
        let signature = Signature::from_components(point, scalar);
        let find_key = |id: usize| match id {
            0 => self.verifying_keys[signer.get_index()],
            _ => Some(self.receipt_keys[id - 1][get_receipt_key_index(signer)?]),
        };
        (first_id..self.receipt_keys.len() + 1)
            .step_by(KEY_ID_MODULUS)
            .rev()
            .filter_map(|id| VerifyingKey::from_bytes(&find_key(id)?).ok())
            .any(|key| key.verify_strict(&encode_statement(purpose, digest), &signature).is_ok())
    }

    pub fn get_verifying_keys(&self) -> VerifyingKeys {
        *self.verifying_keys
    }
}

impl fmt::Debug for KeyRing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "KeyRing({} of aircraft {})", self.process, self.aircraft)
    }
}

fn compute_keyed_mac(key: &[u8; 16], bytes: &[u8]) -> Tag {
    Tag(*SipHasher24::new_with_key(key).hash(bytes).as_bytes().first_chunk().expect("a hash has 16 bytes"))
}

fn encode_statement(purpose: Purpose, digest: Digest) -> [u8; 17] {
    let mut statement = [purpose as u8; 17];
    statement[1..].copy_from_slice(&digest.0);
    statement
}

/// Derives the keys of one aircraft from a secret.
struct KeySource {
    root: [u8; 32],
    aircraft: u32,
}

impl KeySource {
    fn new(secret: &[u8], aircraft: u32) -> Self {
        Self { root: blake3::derive_key("gerrow 2027-01-06 fleet keys", secret), aircraft }
    }

    fn derive_key(&self, kind: u8, first_index: usize, second_index: usize) -> [u8; 32] {
        let context = [&self.aircraft.to_le_bytes()[..], &[kind, first_index as u8, second_index as u8]].concat();
        *blake3::keyed_hash(&self.root, &context).as_bytes()
    }

    fn derive_mac_key(&self, index: usize, peer_index: usize) -> [u8; 16] {
        *self.derive_key(1, index.min(peer_index), index.max(peer_index)).first_chunk().expect("a key has 32 bytes")
    }
}

/// Returns the key rings of an aircraft's onboard processes and of its gateway, by process index. No key is shared
/// between aircraft, and no ring reveals `fleet_secret`.
pub fn derive_key_rings(fleet_secret: &[u8], aircraft: u32, topology: Topology) -> Vec<KeyRing> {
    let source = KeySource::new(fleet_secret, aircraft);
    let signing_keys: [_; Process::PEER_COUNT] = std::array::from_fn(|index| {
        let process = Process::from_index(index).filter(|&process| topology.has_peer(process))?;
        let signs = !matches!(process.get_role(), Role::Sensor(_) | Role::Controller(_));
        signs.then(|| Box::new(SigningKey::from_bytes(&source.derive_key(0, index, index))))
    });
    let verifying_keys = signing_keys.each_ref().map(|key| Some(key.as_ref()?.verifying_key().to_bytes()));
    let create_ring = |(index, process): (usize, Process)| {
        let mac_keys = std::array::from_fn(|peer| source.derive_mac_key(index, peer));
        let ring = KeyRing::new(aircraft, process, topology, mac_keys, verifying_keys);
        KeyRing { signing_key: signing_keys[index].clone(), ..ring }
    };
    topology.iter_peers().enumerate().map(create_ring).collect()
}

/// As [`derive_key_rings`], for a simulated aircraft's configuration `version`. Two processes share a key only if their
/// rings have the same `slot_versions` for both, which are by process index, and a common key epoch.
pub fn derive_versioned_rings(
    fleet_secret: &[u8],
    aircraft: u32,
    topology: Topology,
    version: u64,
    slot_versions: &[u64; Process::PEER_COUNT],
    (key_epoch, alternate_epoch): (u8, Option<u8>),
) -> Vec<KeyRing> {
    let mut rings = derive_key_rings(fleet_secret, aircraft, topology);
    for (index, ring) in rings.iter_mut().enumerate() {
        let derive_mac_keys = |epoch: u8| {
            std::array::from_fn(|peer| {
                let context = ([index.min(peer), index.max(peer)].map(|end| slot_versions[end]), epoch);
                (peer != index && context != ([0; 2], 0)).then(|| hash_value(&(ring.mac_keys[peer], context)).0)
            })
        };
        let (mac_keys, alternate_mac_keys) = (derive_mac_keys(key_epoch), alternate_epoch.map(derive_mac_keys));
        let slot_versions = *slot_versions;
        ring.apply_update(KeyUpdate { version, slot_versions, mac_keys, alternate_mac_keys, ..KeyUpdate::default() });
    }
    rings
}
