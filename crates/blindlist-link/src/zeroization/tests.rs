//! Searches the memory of the process for the intermediate secrets of a finished handshake.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Barrier;

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use blindlist_runtime::{Now, Random, SeededRandom};
use snow::params::HashChoice;
use snow::resolvers::{CryptoResolver, DefaultResolver};

use crate::datagram::{KEY_SIZE, TrailerKind};
use crate::handshake::{Ephemeral, ExpectedPeer, Handshake, Payload};
use crate::x25519::KeyPair;
use crate::{Authorizer, Identity, PeerId};

const CLIENT_SEED: u64 = 412_001;
const SERVER_SEED: u64 = 412_002;
const STATIC_SEED: u64 = 412_003;

struct AnyPeerAuthorizer;

impl Authorizer for AnyPeerAuthorizer {
    fn authorize_peer(&self, _: Now, _: &[u8; 32], _: &[u8]) -> Option<PeerId> {
        Some(PeerId(0))
    }
}

fn generate_secret(seed: u64) -> [u8; KEY_SIZE] {
    let mut secret = [0; KEY_SIZE];
    SeededRandom::new(seed).fill_bytes(&mut secret);
    secret
}

fn run_handshake(has_client_step: bool) {
    let identity = Identity::new(generate_secret(STATIC_SEED), Vec::new());
    let ephemerals = [CLIENT_SEED, SERVER_SEED].map(|seed| Ephemeral::generate(&mut SeededRandom::new(seed)));
    let payload = &Payload { connection_id: 0, incarnation: 0, credential: &[] }.encode();
    let client = Handshake { prologue: &[0; 32], identity: None, ephemeral: &ephemerals[0], payload: &[] };
    let server = Handshake { prologue: &[0; 32], identity: Some(&identity), ephemeral: &ephemerals[1], payload };
    let mut hello = [0; KEY_SIZE];
    client.write_hello(&mut hello);
    let (response, _) = server.answer_hello(TrailerKind::ClientHello, &hello, 0).ok().unwrap();
    let expected = ExpectedPeer { id: PeerId(0), authorizer: &AnyPeerAuthorizer, now: Now::default() };
    assert!(!has_client_step || client.read_response::<KEY_SIZE>(&response, &expected).is_ok());
}

/// Returns the contents of every writable mapping: the heap and all stacks.
fn read_memory() -> Vec<Vec<u8>> {
    let (maps, memory) = (std::fs::read_to_string("/proc/self/maps").unwrap(), File::open("/proc/self/mem").unwrap());
    let ranges = maps.lines().filter_map(|line| line.split_once(" rw-p ")?.0.split_once('-'));
    let read_range = |(start, end)| {
        let [start, end] = [start, end].map(|address| u64::from_str_radix(address, 16).unwrap());
        let mut bytes = vec![0; (end - start) as usize];
        memory.read_exact_at(&mut bytes, start).ok().map(|()| bytes)
    };
    ranges.filter_map(read_range).collect()
}

/// Returns the shared secret, the chaining key and the cipher key of each Diffie-Hellman step of NX.
fn compute_secrets() -> Vec<[u8; KEY_SIZE]> {
    let private_key = PrivateKey::from_private_key(&X25519, &generate_secret(CLIENT_SEED)).unwrap();
    let (mut hash, mut chaining_key) =
        (DefaultResolver.resolve_hash(&HashChoice::SHA256).unwrap(), *b"Noise_NX_25519_AESGCM_SHA256\0\0\0\0");
    let compute_step = |seed| {
        let public_key = UnparsedPublicKey::new(&X25519, KeyPair::new(&generate_secret(seed)).public_key);
        let shared_secret: [u8; KEY_SIZE] =
            agree(&private_key, public_key, (), |bytes| bytes.try_into().map_err(drop)).unwrap();
        let (previous_key, mut cipher_key) = (chaining_key, [0; KEY_SIZE]);
        hash.hkdf(&previous_key, &shared_secret, 2, &mut chaining_key, &mut cipher_key, &mut []);
        [shared_secret, chaining_key, cipher_key]
    };
    [SERVER_SEED, STATIC_SEED].map(compute_step).concat()
}

#[test]
fn handshake_leaves_no_intermediate_secret_in_memory() {
    let barrier = &Barrier::new(3);
    // The threads stay alive, so that their stacks stay mapped.
    let memory = std::thread::scope(|scope| {
        for has_client_step in [false, true] {
            scope.spawn(move || {
                let result = std::panic::catch_unwind(|| run_handshake(has_client_step));
                barrier.wait();
                barrier.wait();
                result.unwrap();
            });
        }
        barrier.wait();
        let memory = read_memory();
        barrier.wait();
        memory
    });
    // The allocator overwrites the first half of a key in a freed block.
    let is_in_memory =
        |secret: &[u8; KEY_SIZE]| memory.iter().any(|bytes| bytes.windows(16).any(|window| *window == secret[16..]));
    assert_eq!(Vec::from_iter(compute_secrets().iter().map(is_in_memory)), [false; 6]);
}
