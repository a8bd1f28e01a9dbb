//! The constant bytes per second of each link and process, with IPv4 and UDP headers.

use anyhow::Result;
use blindlist_link::Shape;
use blindlist_protocol::messages::client::ClientLayout;
use blindlist_protocol::messages::control::ControlShapes;
use blindlist_protocol::{DeploymentSpec, STORE_COUNT};

use crate::cost_model::create_batch_layout;

const IPV4_UDP_HEADER_SIZE: usize = 28;

/// All values are bytes per second.
pub struct Traffic {
    pub client_to_frontend: f64,
    pub frontend_to_client: f64,
    pub frontend_to_worker: f64,
    pub worker_to_frontend: f64,
    pub store_to_worker: f64,
    pub store_to_frontend: f64,
    /// The lane from a store to another store or to the publisher.
    pub store_lane: f64,
    pub publisher_lane: f64,
    /// What one frontend sends with every lease taken.
    pub frontend_total: f64,
    pub worker_total: f64,
    pub store_total: f64,
}

impl Traffic {
    pub fn new(spec: &DeploymentSpec) -> Result<Self> {
        let (link_profile, settings) = (&spec.create_link_profile(), &spec.settings);
        let (client, batch, control) =
            (ClientLayout::new(link_profile)?, create_batch_layout(spec)?, ControlShapes::new(settings)?);
        let compute_rates = |shapes: [Shape; 2], interval_ms| {
            shapes.map(|shape| {
                compute_byte_rate(shape.datagram_count * (shape.datagram_size + IPV4_UDP_HEADER_SIZE), interval_ms)
            })
        };
        let [client_to_frontend, frontend_to_client] =
            compute_rates([client.request_shape, client.response_shape], link_profile.request_interval_ms);
        let [frontend_to_worker, worker_to_frontend] =
            compute_rates([batch.key_shape, batch.answer_shape], settings.batch_interval_ms);
        let [store_to_worker, store_to_frontend] =
            compute_rates([control.store_to_worker, control.store_to_frontend], settings.control_interval_ms);
        let [store_lane, publisher_lane] = [0, spec.publisher_lane_bytes]
            .map(|bytes| compute_byte_rate(bytes.max(spec.replication_lane_bytes), spec.replication_interval_ms));
        let (worker_count, frontend_count) =
            (settings.get_worker_count() as f64, settings.get_frontend_count(link_profile) as f64);
        let store_to_cell = worker_count * store_to_worker + frontend_count * store_to_frontend;
        Ok(Self {
            client_to_frontend,
            frontend_to_client,
            frontend_to_worker,
            worker_to_frontend,
            store_to_worker,
            store_to_frontend,
            store_lane,
            publisher_lane,
            frontend_total: worker_count * frontend_to_worker
                + f64::from(settings.leases_per_group) * frontend_to_client,
            worker_total: frontend_count * worker_to_frontend,
            store_total: spec.cell_count as f64 * store_to_cell
                + (2 * STORE_COUNT - 1 + spec.publisher_count) as f64 * store_lane,
        })
    }
}

pub fn compute_byte_rate(bytes_per_tick: usize, interval_ms: u32) -> f64 {
    bytes_per_tick as f64 * 1000.0 / f64::from(interval_ms)
}
