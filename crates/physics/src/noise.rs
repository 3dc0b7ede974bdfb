//! Random numbers that depend only on where they are used, never on the order of the calls.

use rand::{RngCore, SeedableRng};
use rand_xoshiro::SplitMix64;
use serde::{Deserialize, Serialize};

/// One sequence of noise: an aircraft's turbulence, or one of its sensors.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NoiseStream(pub u64);

impl NoiseStream {
    pub fn for_turbulence(seed: u64, aircraft: u32) -> Self {
        Self(mix_key(mix_key(0, seed), aircraft.into()))
    }

    pub fn for_sensor(seed: u64, aircraft: u32, sensor_index: usize) -> Self {
        // Complemented, so that the key is not that of one of the turbulence's steps.
        Self(mix_key(!Self::for_turbulence(seed, aircraft).0, sensor_index as u64))
    }

    pub fn get_noise(self, step_index: u64) -> Noise {
        Noise(SplitMix64::seed_from_u64(mix_key(self.0, step_index)))
    }
}

fn mix_key(key: u64, value: u64) -> u64 {
    SplitMix64::seed_from_u64(key ^ value).next_u64()
}

/// The random numbers of one stream in one frame.
pub struct Noise(SplitMix64);

impl Noise {
    /// Approximates a standard normal variate by the sum of four uniform ones, which is bounded at ±3.5.
    pub fn draw_normal(&mut self) -> f32 {
        const SQRT_3: f32 = 1.732_050_8;
        let bits = self.0.next_u64();
        let sum: u64 = (0..4).map(|index| (bits >> (16 * index)) & 0xffff).sum();
        (sum as f32 / 65_535.0 - 2.0) * SQRT_3
    }
}
