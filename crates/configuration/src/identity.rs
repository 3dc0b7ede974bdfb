//! The key pairs of the hosts and of the gateways' authority.
//!
//! A *root key* certifies both. It follows from the fleet's secret, so no host has it. The authority has *generations*: a
//! gateway's machine that is removed can't derive a later one.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

/// Returns a key that reveals neither `parent` nor the key of another `context`.
pub(crate) fn derive_subkey(parent: &[u8; 32], context: impl Serialize) -> [u8; 32] {
    blake3::keyed_hash(parent, &encode_value(&context)).into()
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector can't be full")
}

/// An X25519 public key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

/// An X25519 key pair.
#[derive(Clone, Serialize, Deserialize)]
pub struct SecretKey {
    scalar: [u8; 32],
    public_key: PublicKey,
    /// Each takes 50 µs to compute, and a host shares many aircraft with the same peers.
    #[serde(skip)]
    shared_keys: Arc<Mutex<HashMap<PublicKey, [u8; 32]>>>,
}

impl SecretKey {
    fn new(scalar: [u8; 32]) -> Self {
        Self { scalar, public_key: PublicKey(MontgomeryPoint::mul_base_clamped(scalar).0), shared_keys: Arc::default() }
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Returns the key for `context` that only the owners of this key and of `peer` can derive.
    pub fn derive_shared_key(&self, peer: PublicKey, context: impl Serialize) -> [u8; 32] {
        let mut shared_keys = self.shared_keys.lock().expect("no holder panics");
        derive_subkey(shared_keys.entry(peer).or_insert_with(|| self.compute_shared_key(peer)), context)
    }

    /// Caches nothing, so `peer` may be unauthenticated.
    pub(crate) fn compute_shared_key(&self, peer: PublicKey) -> [u8; 32] {
        let (own, point) = (self.public_key.0, MontgomeryPoint(peer.0).mul_clamped(self.scalar).0);
        blake3::derive_key("gerrow 2027-01-09 shared key", [point, own.min(peer.0), own.max(peer.0)].as_flattened())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostIdentity {
    /// Never reused. A host of the base layout has its position there, and an added one the next free number.
    pub index: usize,
    /// Its name or IPv4 address.
    pub name: String,
    pub public_key: PublicKey,
}

/// What a host needs to take part in live changes.
#[derive(Clone, Serialize, Deserialize)]
pub struct HostCredentials {
    pub identity: HostIdentity,
    /// The root key's signature of `identity`.
    pub(crate) certificate: Signature,
    pub secret_key: SecretKey,
    /// The root key.
    pub authority_key: AuthorityKey,
}

/// What a signature of the authority or of the root key covers, so that none counts in another context.
#[derive(Serialize)]
pub(crate) enum Statement<'a> {
    Identity(&'a HostIdentity),
    Configuration(&'a [u8]),
    Signer { generation: u8, key: AuthorityKey },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthorityKey(VerifyingKey);

impl AuthorityKey {
    /// Returns a number that differs between the root keys of any two secrets.
    pub fn compute_secret_id(&self) -> u64 {
        u64::from_le_bytes(*self.0.as_bytes().first_chunk().expect("a key has 32 bytes"))
    }

    pub(crate) fn verify_statement(&self, statement: Statement, signature: &Signature) -> bool {
        self.0.verify_strict(&encode_value(&statement), signature).is_ok()
    }
}

struct RootKey {
    secret: [u8; 32],
    signing_key: SigningKey,
}

impl RootKey {
    fn derive_from(secret: &[u8]) -> Self {
        let secret = blake3::derive_key("gerrow 2027-01-09 authority", secret);
        Self { secret, signing_key: SigningKey::from_bytes(&derive_subkey(&secret, "root")) }
    }

    fn get_key(&self) -> AuthorityKey {
        AuthorityKey(self.signing_key.verifying_key())
    }

    fn derive_generation(&self, generation: u8) -> GenerationKeys {
        let derive_key = |purpose| derive_subkey(&self.secret, (purpose, generation));
        let signing_key = SigningKey::from_bytes(&derive_key("signatures"));
        let key = AuthorityKey(signing_key.verifying_key());
        let certificate = self.signing_key.sign(&encode_value(&Statement::Signer { generation, key }));
        GenerationKeys {
            signing_key,
            signer: CertifiedSigner { key, certificate },
            secret_key: SecretKey::new(derive_key("key exchange")),
            record_secret: derive_key("records"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CertifiedSigner {
    pub key: AuthorityKey,
    /// The root key's signature of [`Statement::Signer`].
    pub certificate: Signature,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GenerationKeys {
    signing_key: SigningKey,
    pub signer: CertifiedSigner,
    /// The gateways' side of their keys with the onboard processes.
    pub secret_key: SecretKey,
    /// Yields the keys whose signatures and seals are stored.
    pub record_secret: [u8; 32],
}

impl GenerationKeys {
    pub fn sign_statement(&self, statement: Statement) -> Signature {
        self.signing_key.sign(&encode_value(&statement))
    }
}

/// Signs configurations. Only the gateways' hosts have it, and it yields no key between two other hosts.
#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    root_key: AuthorityKey,
    /// For [`crate::exchange_with_host`].
    pub secret_key: SecretKey,
    /// By generation, from 0.
    generations: Vec<GenerationKeys>,
}

impl Authority {
    /// Returns the generations through `generation`. `secret` must differ between base layouts, since a configuration is valid
    /// for one.
    pub fn derive_from(secret: &[u8], generation: u8) -> Self {
        let root = RootKey::derive_from(secret);
        Self {
            root_key: root.get_key(),
            secret_key: root.derive_generation(generation).secret_key,
            generations: (0..=generation).map(|generation| root.derive_generation(generation)).collect(),
        }
    }

    pub fn get_key(&self) -> AuthorityKey {
        self.root_key
    }

    pub fn get_generation(&self) -> u8 {
        (self.generations.len() - 1) as u8
    }

    /// For a generation that it lacks it returns its last, whose signatures and MACs nobody accepts.
    pub(crate) fn select_keys(&self, generation: u8) -> &GenerationKeys {
        &self.generations[usize::from(generation.min(self.get_generation()))]
    }
}

impl HostCredentials {
    /// `secret` is that of [`Authority::derive_from`].
    pub fn derive_from(secret: &[u8], index: usize, name: &str) -> Self {
        let root = blake3::derive_key("gerrow 2027-01-09 host identities", secret);
        let secret_key = SecretKey::new(derive_subkey(&root, index));
        let identity = HostIdentity { index, name: name.to_owned(), public_key: secret_key.public_key };
        let root_key = RootKey::derive_from(secret);
        let certificate = root_key.signing_key.sign(&encode_value(&Statement::Identity(&identity)));
        Self { identity, certificate, secret_key, authority_key: root_key.get_key() }
    }
}
