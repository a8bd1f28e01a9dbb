//! Capture file formats, link types, offload packets and damaged files.

use blindlist_audit::{AuditArgs, AuditError, AuditOptions, Capture, Report, Verdict, Volume, run_audit};
use blindlist_runtime::{Random, SeededRandom};
use etherparse::PacketBuilder;

const DATAGRAM_SIZE: usize = 1100;
const TICK_COUNT: u32 = 20;

/// Returns an IP packet with `datagram_count` link datagrams, as segmentation offload presents them to a capture.
fn create_ip_packet(is_ipv6: bool, datagram_count: usize) -> Vec<u8> {
    let mut payload = vec![0; datagram_count * DATAGRAM_SIZE];
    SeededRandom::new(0).fill_bytes(&mut payload);
    payload.chunks_mut(DATAGRAM_SIZE).for_each(|datagram| datagram[..5].copy_from_slice(&[0x21, 1, 2, 3, 4]));
    let builder = match is_ipv6 {
        true => PacketBuilder::ipv6([1; 16], [2; 16], 64),
        false => PacketBuilder::ipv4([10, 0, 0, 1], [10, 0, 0, 2], 64),
    };
    let mut packet = Vec::new();
    builder.udp(7000, 7001).write(&mut packet, &payload).unwrap();
    packet
}

fn create_link_header(link_type: u32, is_ipv6: bool) -> Vec<u8> {
    let protocol: &[u8] = if is_ipv6 { &[0x86, 0xdd] } else { &[8, 0] };
    match link_type {
        0 => vec![2, 0, 0, 0],
        1 => [&[0; 12], protocol].concat(),
        113 => [&[0; 14], protocol].concat(),
        276 => [protocol, &[0; 18]].concat(),
        _ => Vec::new(),
    }
}

fn encode_words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

/// Returns a file with `frames` in each 50 ms tick.
fn create_file(is_pcapng: bool, link_type: u32, snapshot_length: usize, frames: &[Vec<u8>]) -> Vec<u8> {
    let mut file = match is_pcapng {
        true => encode_words(&[0x0a0d0d0a, 28, 0x1a2b3c4d, 1, u32::MAX, u32::MAX, 28, 1, 20, link_type, 0, 20]),
        false => encode_words(&[0xa1b2c3d4, 0x0004_0002, 0, 0, snapshot_length as u32, link_type]),
    };
    for (microseconds, frame) in (0..TICK_COUNT).flat_map(|tick| frames.iter().map(move |frame| (tick * 50_000, frame)))
    {
        let mut captured = frame[..frame.len().min(snapshot_length)].to_vec();
        let sizes = [captured.len() as u32, frame.len() as u32];
        if is_pcapng {
            captured.resize(captured.len().next_multiple_of(4), 0);
            let block_size = 32 + captured.len() as u32;
            file.extend(encode_words(&[6, block_size, 0, 0, microseconds, sizes[0], sizes[1]]));
            captured.extend(block_size.to_le_bytes());
        } else {
            file.extend(encode_words(&[1_800_000_000, microseconds, sizes[0], sizes[1]]));
        }
        file.extend(captured);
    }
    file
}

fn audit_file(file: &[u8]) -> Result<Report, AuditError> {
    let mut capture = Capture::default();
    capture.read_packets(file)?;
    Ok(Report::new(capture, &AuditOptions::default()))
}

/// Audits a stream that starts with a large handshake, splits and repeats segments, and has one tick of `tenth_size` bytes.
fn audit_stream(tenth_size: usize, options: &AuditOptions) -> Report {
    let (mut file, mut sequence) = (create_file(false, 101, 100, &[]), u32::MAX - 9000);
    let mut add_segment = |tick: u32, sequence: u32, size: usize| {
        let (builder, mut frame) =
            (PacketBuilder::ipv4([10, 0, 0, 1], [10, 0, 0, 2], 64).tcp(7000, 1, sequence, 1), Vec::new());
        if size == 0 { builder.syn() } else { builder }.write(&mut frame, &vec![0; size]).unwrap();
        file.extend(encode_words(&[1_800_000_000, tick * 40_000, 40, frame.len() as u32]));
        file.extend(&frame[..40]);
    };
    add_segment(0, sequence - 1, 0);
    for (tick, size) in (0..).zip([vec![5000, 150], vec![2188; 9], vec![tenth_size], vec![2188; 10]].concat()) {
        let first_size = 1 + 5 * tick;
        add_segment(tick, sequence, first_size as usize);
        add_segment(tick, sequence.wrapping_add(first_size), size - first_size as usize);
        add_segment(tick + tick % 2, sequence, size);
        sequence = sequence.wrapping_add(size as u32);
    }
    let mut capture = Capture::default();
    capture.read_packets(&file[..]).unwrap();
    Report::new(capture, options)
}

#[test]
fn stream_of_a_public_address_is_judged_by_its_new_bytes() {
    let options = AuditOptions { public_addresses: [([10, 0, 0, 1], 7000).into()].into(), ..AuditOptions::default() };
    let report = audit_stream(2188, &options);
    let expected = Volume { datagram_count: 1, byte_count: 2188 };
    assert_eq!(
        (report.verdict, report.links[0].per_tick, report.links[0].tick_count),
        (Verdict::Constant, expected, 20)
    );
    for size in [2187, 2189, 2 * 2188] {
        assert_eq!(audit_stream(size, &options).verdict, Verdict::Violated, "size={size}");
    }
    assert!(audit_stream(2188, &AuditOptions::default()).links.is_empty());
}

#[test]
fn every_format_gives_the_same_ticks() {
    for (is_pcapng, is_ipv6) in [(false, false), (false, true), (true, false), (true, true)] {
        for link_type in [0, 1, 101, 113, 276] {
            let frames = [12, 1]
                .map(|count| [create_link_header(link_type, is_ipv6), create_ip_packet(is_ipv6, count)].concat());
            // The shortest snapshot hides the second datagram of the offload packet.
            for (snapshot_length, datagram_count) in [(96, 2), (1600, 13), (65_535, 13)] {
                let report = audit_file(&create_file(is_pcapng, link_type, snapshot_length, &frames)).unwrap();
                let link = &report.links[0];
                let expected = Volume { datagram_count, byte_count: 13 * DATAGRAM_SIZE as u64 };
                assert_eq!((report.verdict, link.per_tick), (Verdict::Constant, expected), "link_type={link_type}");
                assert_eq!(
                    (link.tick_count, link.tick_ms.round(), report.is_truncated),
                    (TICK_COUNT.into(), 50.0, false)
                );
            }
        }
    }
}

#[test]
fn fragmented_datagram_counts_once() {
    let mut fragments = [create_ip_packet(false, 1), create_ip_packet(false, 1)];
    fragments[0][6..8].copy_from_slice(&[0x20, 0]);
    fragments[1][6..8].copy_from_slice(&[0, 64]);
    let report = audit_file(&create_file(false, 101, 96, &fragments)).unwrap();
    assert_eq!((report.links[0].per_tick.datagram_count, report.ignored_packet_count), (1, TICK_COUNT.into()));
}

#[test]
fn damaged_files_never_panic() {
    assert!(matches!(audit_file(b""), Err(AuditError::Format { .. })));
    assert!(matches!(audit_file(&[b'x'; 100]), Err(AuditError::Format { .. })));
    assert!(matches!(audit_file(&create_file(false, 105, 96, &[vec![0; 50]])), Err(AuditError::LinkType(105))));
    for is_pcapng in [false, true] {
        let file = create_file(is_pcapng, 101, 64, &[create_ip_packet(false, 2)]);
        let report = audit_file(&file[..file.len() - 9]).unwrap();
        assert_eq!((report.is_truncated, report.links[0].tick_count), (true, u64::from(TICK_COUNT) - 1));
        let mut random = SeededRandom::new(0);
        for _ in 0..2000 {
            let mut damaged = file.clone();
            for _ in 0..4 {
                damaged[random.next_below(file.len() as u64) as usize] = random.next_u64() as u8;
            }
            if let Ok(report) = audit_file(&damaged) {
                assert!(report.packet_count <= TICK_COUNT.into());
                assert!(blindlist_audit::render_plot(&report, &[]).ends_with("</svg>\n"));
            }
        }
    }
}

#[test]
fn command_writes_json_and_plot() {
    let directory = tempfile::tempdir().unwrap();
    let [capture, plot, load] = ["a.pcap", "a.svg", "load.csv"].map(|name| directory.path().join(name));
    std::fs::write(&capture, create_file(false, 101, 1600, &[create_ip_packet(false, 3)])).unwrap();
    std::fs::write(&load, "unix_seconds,lookups_per_second\n1800000000,0\n1800000001,3000\n").unwrap();
    let args = AuditArgs {
        captures: vec![capture],
        json: true,
        plot: Some(plot.clone()),
        load: Some(load),
        ..Default::default()
    };
    let mut output = Vec::new();
    assert_eq!(run_audit(&args, AuditOptions::default(), &mut output).unwrap().get_exit_code(), 0);
    let json: serde_json::Value = serde_json::from_slice(&output).unwrap();
    assert_eq!(json["verdict"], "constant");
    assert_eq!(json["links"][0]["per_tick"], serde_json::json!({"datagram_count": 3, "byte_count": 3300}));
    let svg = std::fs::read_to_string(plot).unwrap();
    assert!(svg.contains("3 datagrams, 3300 bytes per 50 ms") && svg.contains("0 to 3000"));

    run_audit(&args, AuditOptions::default(), &mut output).expect("a chart can be replaced");
    for input in [&args.captures[0], args.load.as_ref().unwrap()] {
        let expected = std::fs::read(input).unwrap();
        let args = AuditArgs { plot: Some(input.clone()), ..args.clone() };
        let error = run_audit(&args, AuditOptions::default(), &mut output).unwrap_err();
        assert!(error.to_string().contains("not an SVG chart"), "{error}");
        assert_eq!(std::fs::read(input).unwrap(), expected);
    }
}
