//! A configuration as hosts store and relay it, and the keys that each of its processes derives from it.
//!
//! The key of two processes follows from their hosts' key pairs, both slots' versions and the key epoch. So a move distributes no
//! pair key, and the host that a slot has left can't compute its new ones. An actuator's signing key must outlive its
//! moves, since stored receipts need it. The authority therefore encrypts that for the slot's host.

use std::ops::Deref;

use ed25519_dalek::{Signature, SigningKey};
use gerrow_protocol::keys::{KeyRing, KeyUpdate, ReceiptKeys, VerifyingKeys, get_receipt_key_index};
use gerrow_record::Process;
use serde::{Deserialize, Serialize};

use crate::identity::{CertifiedSigner, Statement, derive_subkey, encode_value};
use crate::{Authority, AuthorityKey, Configuration, PublicKey, Revocations, SecretKey};

const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Body {
    format_version: u8,
    configuration: Configuration,
    /// Those of the key epoch, and of the alternate one.
    gateway_keys: [PublicKey; 2],
    /// Those with key ID 0, for an aircraft without `base_verifying_keys`.
    initial_verifying_keys: Box<VerifyingKeys>,
    /// By key epoch.
    receipt_keys: Vec<ReceiptKeys>,
    encrypted_signing_keys: Vec<(Process, [u8; 32])>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedConfiguration {
    body: Vec<u8>,
    /// That of `signer`, whose certificate covers it.
    generation: u8,
    signer: CertifiedSigner,
    signature: Signature,
}

impl SignedConfiguration {
    /// Returns `None` unless it has the signature of its own or a later generation of the authority, which `root_key` has certified.
    pub fn verify_signature(&self, root_key: &AuthorityKey) -> Option<VerifiedConfiguration> {
        let CertifiedSigner { key, certificate } = self.signer;
        let is_valid = self.body.first() == Some(&FORMAT_VERSION)
            && key.verify_statement(Statement::Configuration(&self.body), &self.signature);
        let (mut body, suffix) = is_valid.then(|| postcard::take_from_bytes::<Body>(&self.body))?.ok()?;
        if !suffix.is_empty() {
            body.configuration.revocations = postcard::from_bytes(suffix).ok()?;
        }
        let is_certified = self.generation >= body.configuration.get_signing_generation()
            && root_key.verify_statement(Statement::Signer { generation: self.generation, key }, &certificate);
        is_certified.then(|| VerifiedConfiguration { body, signed: self.clone() })
    }

    /// As [`Self::verify_signature`], and also accepts a configuration for the secret of one of `earlier_root_keys`. No host
    /// runs a process under that.
    pub fn verify_stored_signature(
        &self,
        root_key: &AuthorityKey,
        earlier_root_keys: &[AuthorityKey],
    ) -> Option<VerifiedConfiguration> {
        let verify_earlier = |key: &AuthorityKey| {
            self.verify_signature(key).filter(|verified| verified.secret_id != root_key.compute_secret_id())
        };
        self.verify_signature(root_key).or_else(|| earlier_root_keys.iter().find_map(verify_earlier))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedConfiguration {
    body: Body,
    signed: SignedConfiguration,
}

impl Deref for VerifiedConfiguration {
    type Target = Configuration;

    fn deref(&self) -> &Configuration {
        &self.body.configuration
    }
}

/// Encrypts or decrypts the signing key of `process`. Each pad is used for only one key.
fn apply_pad(
    (own_key, peer_key): (&SecretKey, PublicKey),
    configuration: &Configuration,
    process: Process,
    text: [u8; 32],
) -> [u8; 32] {
    let context = ("signing key", configuration.aircraft, process, configuration.key_epoch);
    let pad = own_key.derive_shared_key(peer_key, context);
    std::array::from_fn(|index| text[index] ^ pad[index])
}

fn compute_verifying_key(signing_key: &[u8; 32]) -> [u8; 32] {
    SigningKey::from_bytes(signing_key).verifying_key().to_bytes()
}

fn truncate_key(key: [u8; 32]) -> [u8; 16] {
    *key.first_chunk().expect("a key has 32 bytes")
}

impl Authority {
    /// Panics unless `configuration.hosts` has the host of each actuator.
    pub fn sign_configuration(&self, configuration: &Configuration) -> SignedConfiguration {
        let aircraft = configuration.aircraft;
        let select_keys = |key_epoch| self.select_keys(configuration.get_authority_generation(key_epoch));
        let derive_receipt_key = |key_epoch: u8, index: usize| {
            derive_subkey(&select_keys(key_epoch).record_secret, ("receipts", aircraft, key_epoch, index))
        };
        let (key_epoch, alternate_epoch) = configuration.get_key_epochs();
        let encrypt_key = |process| {
            let key = derive_receipt_key(key_epoch, get_receipt_key_index(process)?);
            let host_key = configuration.hosts[&configuration.get_slot(process).host_index].public_key;
            Some((process, apply_pad((&select_keys(key_epoch).secret_key, host_key), configuration, process, key)))
        };
        let mut initial_verifying_keys = Box::<VerifyingKeys>::default();
        initial_verifying_keys[Process::GATEWAY.get_index()] = (configuration.base_verifying_keys.is_none())
            .then(|| compute_verifying_key(&self.derive_own_key(configuration, "commands")));
        let last_epoch = key_epoch.max(alternate_epoch.unwrap_or(0));
        let mut body = encode_value(&Body {
            format_version: FORMAT_VERSION,
            configuration: configuration.clone(),
            gateway_keys: [key_epoch, alternate_epoch.unwrap_or(key_epoch)]
                .map(|epoch| select_keys(epoch).secret_key.get_public_key()),
            initial_verifying_keys,
            receipt_keys: (0..=last_epoch)
                .map(|key_epoch| {
                    std::array::from_fn(|index| compute_verifying_key(&derive_receipt_key(key_epoch, index)))
                })
                .collect(),
            encrypted_signing_keys: configuration.topology.iter_onboard().filter_map(encrypt_key).collect(),
        });
        if configuration.revocations != Revocations::default() {
            body.extend(encode_value(&configuration.revocations));
        }
        let keys = self.select_keys(self.get_generation());
        SignedConfiguration {
            generation: self.get_generation(),
            signer: keys.signer,
            signature: keys.sign_statement(Statement::Configuration(&body)),
            body,
        }
    }

    /// Returns a key of an added aircraft's gateway. Stored commands need it, so no rotation replaces it.
    fn derive_own_key(&self, configuration: &Configuration, purpose: &str) -> [u8; 32] {
        let keys = self.select_keys(configuration.get_authority_generation(0));
        derive_subkey(&keys.record_secret, (purpose, configuration.aircraft))
    }
}

/// Each `base_ring` is the one that the host's key file has for that process, if any.
impl VerifiedConfiguration {
    /// A gateway's machine that was removed can still sign for its own generation, so no host returns to that.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.version > other.version && self.get_signing_generation() >= other.get_signing_generation()
    }

    /// Returns the generation of the authority that has signed it. The configuration may not have adopted that yet.
    pub fn get_signer_generation(&self) -> u8 {
        self.signed.generation
    }

    pub fn get_signed(&self) -> &SignedConfiguration {
        &self.signed
    }

    /// Returns the keys of an onboard process on the host that owns `host_key`.
    pub fn derive_onboard_ring(&self, process: Process, host_key: &SecretKey, base_ring: Option<&KeyRing>) -> KeyRing {
        let has_base_keys = self.get_slot(process).slot_version == 0 && self.key_epoch == 0;
        let mut update = self.derive_update(process, |_| host_key);
        if base_ring.is_none() {
            // A controller and its relay authenticate each other with this key, and each gets a ring of its own.
            let own_key = host_key.derive_shared_key(host_key.get_public_key(), ("own", self.aircraft, process));
            update.mac_keys[process.get_index()] = Some(truncate_key(own_key));
            update
                .alternate_mac_keys
                .iter_mut()
                .for_each(|keys| keys[process.get_index()] = Some(truncate_key(own_key)));
        }
        let encrypted = self.body.encrypted_signing_keys.iter().find(|(owner, _)| *owner == process && !has_base_keys);
        update.signing_key = encrypted.map(|&(_, text)| {
            (usize::from(self.key_epoch) + 1, apply_pad((host_key, self.body.gateway_keys[0]), self, process, text))
        });
        self.create_ring(process, base_ring, update)
    }

    pub fn derive_gateway_ring(&self, authority: &Authority, base_ring: Option<&KeyRing>) -> KeyRing {
        let mut update = self.derive_update(Process::GATEWAY, |epoch| {
            &authority.select_keys(self.get_authority_generation(epoch)).secret_key
        });
        if self.base_verifying_keys.is_none() {
            let seal_key = authority.derive_own_key(self, "seals");
            update.mac_keys[Process::GATEWAY.get_index()] = Some(truncate_key(seal_key));
            update.signing_key = Some((0, authority.derive_own_key(self, "commands")));
        }
        self.create_ring(Process::GATEWAY, base_ring, update)
    }

    /// `get_own_key` takes a key epoch.
    fn derive_update<'a>(&self, process: Process, get_own_key: impl Fn(u8) -> &'a SecretKey) -> KeyUpdate {
        let derive_mac_key = |peer: Process, epoch: u8| {
            let peer_key = match peer {
                Process::GATEWAY => self.body.gateway_keys[usize::from(epoch != self.key_epoch)],
                _ => self.hosts.get(&self.get_slot(peer).host_index)?.public_key,
            };
            let ends = [process.min(peer), process.max(peer)].map(|end| (end, self.get_slot(end).slot_version));
            let is_in_key_file =
                self.base_verifying_keys.is_some() && epoch == 0 && ends.iter().all(|&(_, version)| version == 0);
            (peer != process && self.topology.has_peer(peer) && !is_in_key_file).then(|| {
                truncate_key(get_own_key(epoch).derive_shared_key(peer_key, ("bus", self.aircraft, ends, epoch)))
            })
        };
        let derive_mac_keys = |epoch| std::array::from_fn(|index| derive_mac_key(Process::from_index(index)?, epoch));
        let (key_epoch, alternate_epoch) = self.get_key_epochs();
        let release = self.rollout.get_release(if process.is_onboard() { process } else { Process::CHANNELS[0] });
        KeyUpdate {
            version: self.version,
            slot_versions: std::array::from_fn(|index| self.slots[index].slot_version),
            mac_keys: derive_mac_keys(key_epoch),
            alternate_mac_keys: alternate_epoch.map(derive_mac_keys),
            signing_key: None,
            receipt_keys: self.body.receipt_keys.clone(),
            deployed_law: release.map(|release| release.law_hash),
        }
    }

    fn create_ring(&self, process: Process, base_ring: Option<&KeyRing>, update: KeyUpdate) -> KeyRing {
        let mut ring = base_ring.cloned().unwrap_or_else(|| {
            let verifying_keys = self.base_verifying_keys.as_ref().unwrap_or(&self.body.initial_verifying_keys);
            KeyRing::new(self.aircraft, process, self.topology, rand::random(), **verifying_keys)
        });
        ring.apply_update(update);
        ring
    }
}
