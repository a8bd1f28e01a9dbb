//! Measures the driver's CPU time per datagram and its deadline lateness on loopback.
//!
//! Usage: `measure_driver DESTINATIONS DATAGRAMS_PER_DESTINATION DATAGRAM_SIZE TICK_MICROSECONDS BUSY_THREADS`
//!
//! Set `REAL_TIME=1` to give the driver threads real-time priority.

use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use blindlist_runtime::{
    Driver, Node, Now, SocketIndex, Time, Transmit, lower_thread_priority, raise_thread_priority, read_clock,
};
use rustix::time::{ClockId, clock_gettime};

const RUN_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
struct PeriodicSender {
    destinations: Vec<SocketAddr>,
    datagram_count: usize,
    datagram_size: usize,
    tick: Duration,
    deadline: Time,
    lateness: Vec<Duration>,
}

impl Node for PeriodicSender {
    fn handle_datagram(&mut self, _: Now, _: SocketIndex, _: SocketAddr, _: &mut [u8]) {}

    fn handle_timeout(&mut self, now: Now, output: &mut dyn Transmit) {
        self.lateness.push(now.time - self.deadline);
        while self.deadline <= now.time {
            self.deadline += self.tick;
        }
        for &destination in &self.destinations {
            output.allocate_datagrams(0, destination, self.datagram_size, self.datagram_count);
        }
    }

    fn get_next_deadline(&self) -> Time {
        self.deadline
    }
}

/// Returns the thread's CPU time in nanoseconds.
fn run_driver(driver: &mut Driver, node: &mut PeriodicSender, stop: &AtomicBool) -> u64 {
    if std::env::var_os("REAL_TIME").is_some() {
        assert!(raise_thread_priority(), "SCHED_RR is not permitted");
    }
    driver.run(node, stop).expect("the driver runs");
    let cpu_time = clock_gettime(ClockId::ThreadCPUTime);
    cpu_time.tv_sec as u64 * 1_000_000_000 + cpu_time.tv_nsec as u64
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = std::env::args().skip(1).map(|text| text.parse()).collect::<Result<Vec<usize>, _>>()?;
    let [destination_count, datagram_count, datagram_size, tick_microseconds, busy_thread_count] = arguments[..] else {
        return Err("expected 5 arguments; see the head of measure_driver.rs".into());
    };
    let address = SocketAddr::from(([127, 0, 0, 1], 0));
    let mut send_driver = Driver::bind(&[address])?;
    let mut receive_driver = Driver::bind(&vec![address; destination_count])?;
    let tick = Duration::from_micros(tick_microseconds as u64);
    let (destinations, deadline) = (receive_driver.local_addresses(), read_clock().time + tick);
    let mut sender = PeriodicSender { destinations, datagram_count, datagram_size, tick, deadline, lateness: vec![] };
    let mut receiver = PeriodicSender { deadline: Time::MAX, ..PeriodicSender::default() };
    let stop = AtomicBool::new(false);
    let [send_nanoseconds, receive_nanoseconds] = thread::scope(|scope| {
        for _ in 0..busy_thread_count {
            scope.spawn(|| {
                lower_thread_priority();
                while !stop.load(Relaxed) {
                    std::hint::spin_loop()
                }
            });
        }
        let threads = [
            scope.spawn(|| run_driver(&mut send_driver, &mut sender, &stop)),
            scope.spawn(|| run_driver(&mut receive_driver, &mut receiver, &stop)),
        ];
        thread::sleep(RUN_TIME);
        stop.store(true, Relaxed);
        threads.map(|thread| thread.join().expect("a driver thread does not panic"))
    });
    let sent_count = send_driver.get_counters().sent_datagrams.load(Relaxed);
    let received_count = receive_driver.get_counters().received_datagrams.load(Relaxed);
    sender.lateness.sort_unstable();
    let [median, p99, max] = [50, 99, 100].map(|percent| sender.lateness[(sender.lateness.len() - 1) * percent / 100]);
    println!(
        "sent {sent_count} at {} ns, received {received_count} at {} ns; lateness p50 {median:.0?} p99 {p99:.0?} max {max:.0?}",
        send_nanoseconds / sent_count.max(1),
        receive_nanoseconds / received_count.max(1),
    );
    Ok(())
}
