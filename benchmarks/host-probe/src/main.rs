//! Measures what the simulator's shared machines imitate: the stalls of one core, and the delay of one hop.
//!
//! Run each mode under a load, with `chrt --fifo`. All times are microseconds.
//!
//! - `host-probe stalls SECONDS` prints the Unix time and the duration of each timer that fired over 500 µs late.
//! - `host-probe echo SECONDS ADDRESS` answers `hops`.
//! - `host-probe hops SECONDS ADDRESS` prints the Unix time and the one-way delay of 200 datagrams a second.

use std::error::Error;
use std::net::UdpSocket;
use std::thread;
use std::time::{Duration, SystemTime};

const TIMER_INTERVAL_US: i64 = 500;
const HOP_INTERVAL: Duration = Duration::from_millis(5);
const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// The fastest round trip among this many gives the offset between the two clocks, which drift apart.
const READINGS_PER_OFFSET: usize = 400;

type Outcome = Result<(), Box<dyn Error>>;

fn read_clock_us() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is after 1970").as_micros() as i64
}

fn measure_stalls(end_us: i64) -> Outcome {
    let mut stalls = Vec::with_capacity(1 << 16);
    while let start_us = read_clock_us()
        && start_us < end_us
    {
        thread::sleep(Duration::from_micros(TIMER_INTERVAL_US as u64));
        let lateness_us = read_clock_us() - start_us - TIMER_INTERVAL_US;
        stalls.extend((lateness_us > TIMER_INTERVAL_US).then_some((start_us + TIMER_INTERVAL_US, lateness_us)));
    }
    stalls.iter().for_each(|(time_us, duration_us)| println!("{time_us} {duration_us}"));
    Ok(())
}

fn serve_echoes(end_us: i64, address: &str) -> Outcome {
    let socket = UdpSocket::bind(address)?;
    socket.set_read_timeout(Some(READ_TIMEOUT))?;
    let mut times = [[0; 8]; 2];
    while read_clock_us() < end_us {
        if let Ok((_, sender)) = socket.recv_from(times.as_flattened_mut()) {
            times[1] = read_clock_us().to_le_bytes();
            socket.send_to(times.as_flattened(), sender)?;
        }
    }
    Ok(())
}

fn measure_hops(end_us: i64, address: &str) -> Outcome {
    let socket = UdpSocket::bind("0.0.0.0:0")?;
    socket.connect(address)?;
    socket.set_read_timeout(Some(READ_TIMEOUT))?;
    let (mut readings, mut times) = (Vec::with_capacity(1 << 16), [[0; 8]; 2]);
    thread::scope(|scope| {
        scope.spawn(|| {
            while read_clock_us() < end_us {
                // A send fails while the peer is not listening.
                _ = socket.send(&read_clock_us().to_le_bytes());
                thread::sleep(HOP_INTERVAL);
            }
        });
        while read_clock_us() < end_us {
            if socket.recv(times.as_flattened_mut()).is_ok() {
                readings.push((times.map(i64::from_le_bytes), read_clock_us()));
            }
        }
    });
    for chunk in readings.chunks(READINGS_PER_OFFSET) {
        let fastest = chunk.iter().min_by_key(|([sent_us, _], returned_us)| returned_us - sent_us);
        let ([sent_us, echoed_us], returned_us) = fastest.expect("a chunk is not empty");
        let offset_us = echoed_us - (sent_us + returned_us) / 2;
        chunk.iter().for_each(|([sent_us, echoed_us], _)| println!("{sent_us} {}", echoed_us - offset_us - sent_us));
    }
    Ok(())
}

fn main() -> Outcome {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let compute_end_us = |seconds: &str| seconds.parse().map(|seconds: i64| read_clock_us() + seconds * 1_000_000);
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["stalls", seconds] => measure_stalls(compute_end_us(seconds)?),
        ["echo", seconds, address] => serve_echoes(compute_end_us(seconds)?, address),
        ["hops", seconds, address] => measure_hops(compute_end_us(seconds)?, address),
        _ => Err("usage: host-probe (stalls SECONDS | echo SECONDS ADDRESS | hops SECONDS ADDRESS)".into()),
    }
}
