//! Measures the terms of the frame's roofline. Each of many chains of processes passes datagrams along once in 20 ms,
//! pinned to one core under `SCHED_FIFO`, so every wake-up finds cold caches as it does in the fleet. Prints the CPU
//! time of one stage; the difference between two runs is the cost of what differs.

use std::hint::black_box;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::fd::AsRawFd;
use std::ptr::null_mut;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use io_uring::{IoUring, cqueue, opcode, types};

const FRAME: Duration = Duration::from_millis(20);
const STAGE_COUNT: usize = 11;
const DATAGRAM_BYTES: usize = 256;
const BATCH: usize = 8;
const PAGE_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Method {
    /// `ppoll` with a timeout, then one `recv` and one `sendto` for each datagram.
    Plain,
    /// `ppoll` with a timeout, `recvmmsg` and `sendmmsg`.
    Batched,
    /// A blocking `recvmmsg` with a timeout, and `sendmmsg`.
    Blocking,
    /// Like `blocking`, on connected sockets.
    Connected,
    /// One `io_uring_enter` that sends and waits, with a multishot receive.
    Uring,
}

#[derive(Parser)]
struct Options {
    #[arg(long, value_enum)]
    method: Method,
    /// Datagrams from each stage to the next, up to 8.
    #[arg(long, default_value_t = 1)]
    datagrams: usize,
    /// Private pages that each wake-up touches.
    #[arg(long, default_value_t = 0)]
    pages: usize,
    #[arg(long, default_value_t = 400)]
    chains: usize,
    #[arg(long, default_value_t = 250)]
    frames: u32,
}

/// Each run has its own loopback address, since the kernel releases a ring's socket some time after the exit.
fn get_address(chain: usize, stage: usize) -> SocketAddrV4 {
    SocketAddrV4::new(
        Ipv4Addr::from_bits(127 << 24 | std::os::unix::process::parent_id()),
        (2000 + chain * (STAGE_COUNT + 1) + stage) as u16,
    )
}

fn get_cpu_time_ns() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid timespec.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

fn create_headers(vectors: &mut [libc::iovec; BATCH], name: *mut libc::sockaddr_in) -> [libc::mmsghdr; BATCH] {
    vectors.each_mut().map(|vector| {
        // SAFETY: all-zero bytes are a valid mmsghdr.
        let mut header: libc::mmsghdr = unsafe { std::mem::zeroed() };
        (header.msg_hdr.msg_iov, header.msg_hdr.msg_iovlen) = (vector, 1);
        header.msg_hdr.msg_name = name.cast();
        header.msg_hdr.msg_namelen = if name.is_null() { 0 } else { size_of::<libc::sockaddr_in>() as u32 };
        header
    })
}

/// Runs one stage and returns its CPU time for each frame.
fn run_stage(options: &Options, chain: usize, stage: usize, start: Instant) -> u64 {
    let socket = UdpSocket::bind(get_address(chain, stage)).expect("bind failed");
    socket.set_read_timeout(Some(FRAME * 2)).expect("setsockopt failed");
    let next = get_address(chain, stage + 1);
    let sender = if options.method == Method::Connected {
        UdpSocket::bind((*next.ip(), 0)).and_then(|sender| sender.connect(next).map(|()| sender))
    } else {
        socket.try_clone()
    };
    let sender = sender.expect("socket failed");
    let (descriptor, send_count) = (socket.as_raw_fd(), if stage + 1 < STAGE_COUNT { options.datagrams } else { 0 });
    let sin_addr = libc::in_addr { s_addr: next.ip().to_bits().to_be() };
    let mut name = libc::sockaddr_in { sin_family: 2, sin_port: next.port().to_be(), sin_addr, sin_zero: [0; 8] };
    let mut buffers = [[0_u8; DATAGRAM_BYTES]; BATCH];
    let mut vectors =
        buffers.each_mut().map(|buffer| libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: DATAGRAM_BYTES });
    let mut receives = create_headers(&mut vectors, null_mut());
    let mut sends =
        create_headers(&mut vectors, if options.method == Method::Connected { null_mut() } else { &mut name });
    let mut pages = vec![1_u8; options.pages * PAGE_BYTES];
    let mut ring = (options.method == Method::Uring).then(|| UringReceiver::new(descriptor));

    // SAFETY: each call receives a pointer to a live local of the documented type.
    unsafe {
        let mut cpu_set: libc::cpu_set_t = std::mem::zeroed();
        libc::CPU_SET(chain % libc::sysconf(libc::_SC_NPROCESSORS_ONLN) as usize, &mut cpu_set);
        assert_eq!(libc::sched_setscheduler(0, libc::SCHED_FIFO, &libc::sched_param { sched_priority: 10 }), 0);
        assert_eq!(libc::sched_setaffinity(0, size_of_val(&cpu_set), &cpu_set), 0);
    }
    let start = start + FRAME * chain as u32 / options.chains as u32;
    std::thread::sleep((start - FRAME).saturating_duration_since(Instant::now()));
    let initial_cpu_ns = get_cpu_time_ns();
    for frame in 0..options.frames {
        // SAFETY: the headers point to `vectors`, `buffers` and `name`, which outlive the loop and the ring's requests.
        unsafe {
            if stage == 0 {
                std::thread::sleep((start + FRAME * frame).saturating_duration_since(Instant::now()));
            } else if let Some(ring) = &mut ring {
                ring.submit_and_receive(options.datagrams);
            } else if matches!(options.method, Method::Blocking | Method::Connected) {
                libc::recvmmsg(descriptor, receives.as_mut_ptr(), BATCH as u32, libc::MSG_WAITFORONE, null_mut());
            } else {
                let mut request = libc::pollfd { fd: descriptor, events: libc::POLLIN, revents: 0 };
                libc::ppoll(&mut request, 1, &libc::timespec { tv_sec: 0, tv_nsec: 40_000_000 }, null_mut());
                if options.method == Method::Plain {
                    while libc::recv(descriptor, vectors[0].iov_base, DATAGRAM_BYTES, libc::MSG_DONTWAIT) > 0 {}
                } else {
                    libc::recvmmsg(descriptor, receives.as_mut_ptr(), BATCH as u32, libc::MSG_DONTWAIT, null_mut());
                }
            }
            for (index, page) in black_box(&mut pages).chunks_mut(PAGE_BYTES).enumerate() {
                page[index * 64 % PAGE_BYTES] += 1;
            }
            match &mut ring {
                Some(ring) if stage > 0 => {
                    sends[..send_count].iter().for_each(|header| ring.queue_send(&header.msg_hdr))
                }
                _ if options.method == Method::Plain => {
                    (0..send_count).for_each(|_| _ = sender.send_to(&[0; DATAGRAM_BYTES], next))
                }
                _ => _ = libc::sendmmsg(sender.as_raw_fd(), sends.as_mut_ptr(), send_count as u32, 0),
            }
        }
    }
    let cpu_ns = get_cpu_time_ns() - initial_cpu_ns;
    if let Some(ring) = &mut ring {
        ring.ring.submit().expect("submit failed");
    }
    // Exits would disturb the chains that are still running.
    std::thread::sleep(FRAME * 10);
    cpu_ns / u64::from(options.frames)
}

#[repr(C, align(4096))]
struct BufferRing([types::BufRingEntry; BATCH], [[u8; DATAGRAM_BYTES]; BATCH]);

struct UringReceiver {
    ring: IoUring,
    buffers: Box<BufferRing>,
    tail: u16,
    descriptor: types::Fd,
    is_armed: bool,
}

impl UringReceiver {
    fn new(descriptor: i32) -> Self {
        let ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(16).expect("io_uring refused");
        // SAFETY: all-zero bytes are valid entries, and the box lives as long as the ring.
        let buffers = unsafe {
            let mut buffers: Box<BufferRing> = Box::new(std::mem::zeroed());
            for (index, (entry, buffer)) in buffers.0.iter_mut().zip(&buffers.1).enumerate() {
                entry.set_addr(buffer.as_ptr() as u64);
                entry.set_len(DATAGRAM_BYTES as u32);
                entry.set_bid(index as u16);
            }
            ring.submitter()
                .register_buf_ring_with_flags(buffers.0.as_ptr() as u64, BATCH as u16, 0, 0)
                .expect("register failed");
            buffers
        };
        Self { ring, buffers, tail: BATCH as u16, descriptor: types::Fd(descriptor), is_armed: false }
    }

    /// # Safety
    /// `header` must stay valid until the next submission.
    unsafe fn queue_send(&mut self, header: &libc::msghdr) {
        let request =
            opcode::SendMsg::new(self.descriptor, header).build().flags(io_uring::squeue::Flags::SKIP_SUCCESS);
        // SAFETY: the caller's guarantee.
        unsafe { self.ring.submission().push(&request).expect("queue full") };
    }

    fn submit_and_receive(&mut self, datagram_count: usize) {
        // SAFETY: the tail lies in the first entry, and the kernel reads it only inside this thread's system call.
        unsafe {
            types::BufRingEntry::tail(self.buffers.0.as_ptr()).cast_mut().write_volatile(self.tail);
            if !std::mem::replace(&mut self.is_armed, true) {
                self.ring.submission().push(&opcode::RecvMulti::new(self.descriptor, 0).build()).expect("queue full");
            }
        }
        let timeout = types::Timespec::from(FRAME * 2);
        let _ = self.ring.submitter().submit_with_args(datagram_count, &types::SubmitArgs::new().timespec(&timeout));
        for completion in self.ring.completion() {
            self.tail = self.tail.wrapping_add(u16::from(completion.result() > 0));
            self.is_armed &= cqueue::more(completion.flags());
        }
    }
}

fn main() {
    let options = Options::parse();
    let start = Instant::now() + Duration::from_secs(3);
    let (mut reader, mut writer) = std::io::pipe().expect("pipe failed");
    for (chain, stage) in (0..options.chains).flat_map(|chain| (0..STAGE_COUNT).map(move |stage| (chain, stage))) {
        // SAFETY: the process is single-threaded.
        if unsafe { libc::fork() } == 0 {
            let cpu_ns = run_stage(&options, chain, stage, start);
            // The first stage has the timer and the last one sends nothing, so they don't count.
            if (1..STAGE_COUNT - 1).contains(&stage) {
                std::io::Write::write_all(&mut writer, format!("{cpu_ns}\n").as_bytes()).expect("write failed");
            }
            return;
        }
    }
    drop(writer);
    let text = std::io::read_to_string(&mut reader).expect("read failed");
    let total_ns: f64 = text.lines().map(|line| line.parse::<f64>().expect("number")).sum();
    let Options { method, datagrams, pages, .. } = options;
    println!(
        "{method:?}, {datagrams} datagrams, {pages} pages: {:.1} µs a stage",
        total_ns / text.lines().count() as f64 / 1000.0
    );
}
