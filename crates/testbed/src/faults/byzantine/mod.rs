//! A computer or sensor that lies with its real keys.
//!
//! Random bytes never pass a MAC, so they test only the first line of a receiver. To reach the protocol's logic, a
//! lie must be authentic and almost right. The adversary therefore lets the healthy state machine run, reads what it
//! receives, and rewrites what it sends. Between those messages it adds its own.

mod alteration;
mod forgery;
mod law;
mod observations;
mod omission;
mod timing;
mod transmitter;

use std::sync::Arc;

use gerrow_protocol::config::NodeConfig;
use gerrow_protocol::keys::KeyRing;
use gerrow_protocol::message::Message;
use gerrow_protocol::node::{Action, Outbox, TrafficClass};
use gerrow_protocol::wire::decode_unauthenticated;
use gerrow_record::{FRAME_NS, Frame, Process};
pub use law::FaultyLaw;
use observations::Observations;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use transmitter::Transmitter;

use super::counters::Counters;
use super::link::DelayQueue;
use super::{ByzantineMode, Generator};

/// How long `random` stays in one mode: long enough for an exclusion, and several modes in a fault of 2 s.
const DWELL_FRAMES: std::ops::RangeInclusive<i64> = 10..=30;

/// A period in one mode other than `random`.
#[derive(Clone, Copy, Debug)]
struct Episode {
    mode: ByzantineMode,
    /// Selects what stays constant in the episode, such as the size of a bias or the target of a flood.
    variant: u32,
    end_ns: i64,
}

impl Episode {
    /// Returns whether a controller delivers frames on time, and so stays active, while its commands are late.
    fn withholds_commands(self) -> bool {
        self.mode == ByzantineMode::Late && self.variant.is_multiple_of(2)
    }
}

/// What the adversary does with one message of the healthy state machine.
enum Treatment {
    Unchanged,
    Altered,
    Withheld,
}

/// One outgoing message, with the header's clock reading.
#[derive(Clone, Debug)]
struct Envelope {
    receiver: Process,
    sent_ns: i64,
    message: Message,
}

/// All times are on the node's local clock.
pub struct Adversary {
    process: Process,
    generator: Generator,
    law: Arc<FaultyLaw>,
    transmitter: Transmitter,
    observations: Observations,
    configured_mode: Option<ByzantineMode>,
    episode: Option<Episode>,
    /// The modes that `random` has not yet used in its current permutation.
    remaining_modes: Vec<ByzantineMode>,
    now_ns: i64,
    /// Frame time minus local time, learned from the headers.
    clock_offset_ns: i64,
    next_injection_ns: i64,
    delayed: DelayQueue,
    altered_count: u64,
    /// The true certificates that it has delivered ahead of its state machine.
    certificate_count: usize,
}

impl Adversary {
    pub fn replace_keys(&mut self, keys: &KeyRing) {
        self.transmitter.codec.keys = keys.clone();
    }

    pub fn new(config: &NodeConfig, law: Arc<FaultyLaw>, generator: Generator) -> Self {
        Self {
            process: config.keys.get_process(),
            generator,
            transmitter: Transmitter::new(config, Arc::clone(&law)),
            law,
            observations: Observations::default(),
            configured_mode: None,
            episode: None,
            remaining_modes: Vec::new(),
            now_ns: 0,
            clock_offset_ns: config.clock_offset_ns,
            next_injection_ns: 0,
            delayed: DelayQueue::default(),
            altered_count: 0,
            certificate_count: 0,
        }
    }

    /// Starts, continues or ends the lying, before a call of the state machine.
    pub fn update_mode(&mut self, now_ns: i64, mode: Option<ByzantineMode>) {
        let mode = mode.filter(|mode| mode.is_allowed_for(self.process));
        if now_ns < self.now_ns {
            // The clock stepped back, and the timers would stall for the length of the step.
            (self.episode, self.next_injection_ns) = (None, now_ns);
        }
        self.now_ns = now_ns;
        if mode != self.configured_mode || self.episode.is_none_or(|episode| now_ns >= episode.end_ns) {
            self.configured_mode = mode;
            self.episode = mode.map(|mode| self.draw_episode(mode));
            self.observations.first_values = None;
            self.law.set_mode(self.episode.map(|episode| episode.mode));
        }
    }

    fn draw_episode(&mut self, mode: ByzantineMode) -> Episode {
        let variant = self.generator.random();
        if mode != ByzantineMode::Random {
            return Episode { mode, variant, end_ns: i64::MAX };
        }
        if self.remaining_modes.is_empty() {
            let is_candidate = |other: &ByzantineMode| *other != mode && other.is_allowed_for(self.process);
            self.remaining_modes = ByzantineMode::ALL.into_iter().filter(is_candidate).collect();
            self.remaining_modes.shuffle(&mut self.generator);
        }
        let mode = self.remaining_modes.pop().expect("a role that allows `random` allows other modes");
        Episode { mode, variant, end_ns: self.now_ns + self.generator.random_range(DWELL_FRAMES) * FRAME_NS }
    }

    /// Reads a datagram that the state machine has just received, and reacts ahead of the healthy processes.
    pub fn observe_datagram(&mut self, datagram: &[u8], outbox: &mut Outbox) {
        let (Some(episode), Ok(received)) = (self.episode, self.transmitter.codec.open_datagram(datagram)) else {
            return;
        };
        if matches!(received.message, Message::Sample(_) | Message::Vote(_) | Message::Status(_)) {
            self.clock_offset_ns = received.sent_ns.saturating_sub(self.now_ns);
        }
        self.observations.store_received(received.sender, &received.message);
        self.react_to_message(episode, received.sender, &received.message, outbox);
    }

    /// Rewrites the sends among the actions from `first_index` on.
    pub fn rewrite_actions(&mut self, first_index: usize, outbox: &mut Outbox) {
        for action in outbox.actions.split_off(first_index) {
            let (Some(episode), Action::Send { receiver, datagram, .. }) = (self.episode, &action) else {
                outbox.actions.push(action);
                continue;
            };
            let Some((header, message)) = decode_unauthenticated(&outbox.bytes[datagram.clone()]) else { continue };
            self.clock_offset_ns = header.sent_ns.saturating_sub(self.now_ns);
            let mut envelope = Envelope { receiver: *receiver, sent_ns: header.sent_ns, message };
            self.observations.store_sent(&envelope);
            self.transmitter.mark_recorded(&envelope.message);
            match self.alter_message(episode, &mut envelope, outbox) {
                Treatment::Unchanged => outbox.actions.push(action),
                Treatment::Altered => self.send_envelope(&envelope, outbox),
                Treatment::Withheld => self.altered_count += 1,
            }
        }
    }

    /// Sends what is due, and returns the next deadline.
    pub fn poll_timers(&mut self, outbox: &mut Outbox) -> Option<i64> {
        self.delayed.release_due(self.now_ns, outbox);
        let Some(episode) = self.episode else { return self.delayed.get_deadline_ns() };
        if self.now_ns >= self.next_injection_ns {
            // Alternately at the frame boundary, ahead of the healthy messages, and at a random time.
            let phase_ns = self.get_frame_time_ns().rem_euclid(FRAME_NS);
            let is_at_boundary = phase_ns < FRAME_NS / 20;
            let next_phase_ns =
                if is_at_boundary { self.generator.random_range(FRAME_NS / 20..FRAME_NS) } else { FRAME_NS };
            self.next_injection_ns = self.now_ns + next_phase_ns - phase_ns;
            self.inject_messages(episode, outbox);
        }
        Some(self.next_injection_ns.min(self.delayed.get_deadline_ns().unwrap_or(i64::MAX)))
    }

    /// Adds the messages altered since the last call to the episode's mode, and also to `random` if it chose that.
    pub fn count_alterations(&mut self, counters: &mut Counters) {
        let altered_count = std::mem::take(&mut self.altered_count);
        let Some(episode) = self.episode else { return };
        counters.altered_messages[episode.mode as usize] += altered_count;
        if self.configured_mode == Some(ByzantineMode::Random) {
            counters.altered_messages[ByzantineMode::Random as usize] += altered_count;
        }
    }

    fn send_envelope(&mut self, envelope: &Envelope, outbox: &mut Outbox) {
        self.altered_count += 1;
        self.transmitter.send_envelope(envelope, outbox);
    }

    fn send_message(&mut self, receivers: &[Process], message: Message, outbox: &mut Outbox) {
        let mut envelope = Envelope { receiver: self.process, sent_ns: self.get_frame_time_ns(), message };
        let sender = self.process;
        for &receiver in receivers.iter().filter(|&&receiver| receiver != sender) {
            envelope.receiver = receiver;
            self.send_envelope(&envelope, outbox);
        }
    }

    fn send_bytes(&mut self, receiver: Process, datagram: &[u8], outbox: &mut Outbox) {
        self.altered_count += 1;
        outbox.send_datagram(receiver, TrafficClass::Prompt, datagram);
    }

    fn get_frame_time_ns(&self) -> i64 {
        self.now_ns.saturating_add(self.clock_offset_ns)
    }

    fn get_frame(&self) -> Frame {
        Frame::from_time_ns(self.get_frame_time_ns())
    }

    fn get_lanes(&self) -> &'static [Process] {
        self.transmitter.get_keys().get_topology().get_lanes()
    }

    fn draw_boolean(&mut self) -> bool {
        self.generator.random()
    }

    fn draw_element<T: Copy>(&mut self, elements: &[T]) -> T {
        *elements.choose(&mut self.generator).expect("elements is not empty")
    }

    /// Returns the onboard process or gateway that is `selector` modulo their number, skipping this process.
    fn select_peer(&self, selector: u32) -> Process {
        let peer_count = self.transmitter.get_keys().get_topology().count_peers();
        let distance = 1 + selector as usize % (peer_count - 1);
        Process::from_index((self.process.get_index() + distance) % peer_count).expect("a peer's index")
    }

    fn draw_peer(&mut self) -> Process {
        let selector = self.generator.random();
        self.select_peer(selector)
    }
}
