//! Web servers with the publisher's static files, in memory.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use blindlist_client::{FetchRequest, FetchResponse, Fetcher, FilterLoader};
use blindlist_protocol::{Deployment, NodeId, Trust};
use blindlist_runtime::simulation::SimulatedDisk;
use blindlist_runtime::{Disk, SeededRandom};
use blindlist_server::FilterWriter;

use crate::cluster::{Cluster, SECOND};
use crate::store::Version;

pub struct Response {
    pub status: u16,
    pub retry_after: Option<Duration>,
    /// The whole file. With status 206 only the requested range of it is sent.
    pub contents: Vec<u8>,
}

type EditResponse = Box<dyn FnMut(&FetchRequest, &mut Response) + Send>;

/// Answers for every host name.
#[derive(Default)]
pub struct TestMirror {
    pub disk: Arc<SimulatedDisk>,
    edit_response: Mutex<Option<EditResponse>>,
    /// Each request with its status and the size of its body.
    pub log: Mutex<Vec<(FetchRequest, u16, usize)>>,
}

impl TestMirror {
    pub fn create_writer(&self, deployment: &Deployment) -> FilterWriter {
        let (trust, secret) = (Trust::new(&deployment.trust).unwrap(), &deployment.secrets[&NodeId::new_publisher(0)]);
        FilterWriter::new(self.disk.clone(), trust.into(), secret.clone())
    }

    /// Adds the files of the versions from `first_number` on.
    pub fn copy_files(&self, cluster: &Cluster, first_number: usize) {
        let mut writer = self.create_writer(&cluster.deployment);
        cluster.history.borrow().versions[first_number - 1..]
            .iter()
            .for_each(|version| write_version(&mut writer, version));
    }

    pub fn create_loader(self: &Arc<Self>, hosts: &[&str], seed: u64) -> FilterLoader {
        let sources = hosts.iter().map(|host| format!("https://{host}.test")).collect();
        FilterLoader::new(sources, self.clone(), Box::new(SeededRandom::new(seed)))
    }

    pub fn set_fault(&self, edit_response: impl FnMut(&FetchRequest, &mut Response) + Send + 'static) {
        *self.edit_response.lock().unwrap() = Some(Box::new(edit_response));
    }

    pub fn count_requests(&self, url_part: &str) -> usize {
        self.log.lock().unwrap().iter().filter(|(request, ..)| request.url.contains(url_part)).count()
    }

    pub fn count_bytes(&self, url_part: &str) -> usize {
        self.log
            .lock()
            .unwrap()
            .iter()
            .filter(|(request, ..)| request.url.contains(url_part))
            .map(|entry| entry.2)
            .sum()
    }

    pub fn count_errors(&self) -> usize {
        self.log.lock().unwrap().iter().filter(|&&(_, status, _)| status >= 400).count()
    }
}

impl Fetcher for TestMirror {
    fn start_fetch(&self, request: FetchRequest, output: FetchResponse) {
        let status = if request.range.is_some() { 206 } else { 200 };
        let (status, contents) =
            self.disk.read_file(request.get_file_name()).map_or((404, Vec::new()), |file| (status, file));
        let mut response = Response { status, retry_after: None, contents };
        if let Some(edit_response) = &mut *self.edit_response.lock().unwrap() {
            edit_response(&request, &mut response);
        }
        let range = match response.status {
            200 => 0..u64::MAX,
            206 => request.range.clone().unwrap(),
            _ => 0..0,
        };
        let [start, end] = [range.start, range.end].map(|offset| offset.min(response.contents.len() as u64) as usize);
        output.set_status(response.status, response.retry_after);
        output.write_body(&response.contents[start..end]);
        self.log.lock().unwrap().push((request, response.status, end - start));
    }
}

pub fn write_version(writer: &mut FilterWriter, version: &Version) {
    let entry = (Arc::new(version.certified.clone()), Some(version.filter_delta.clone()));
    writer.write_versions(&[entry], version.filter.filter()).unwrap();
}

/// Returns the version of the first client's prefilter after `seconds`.
pub fn run_loader(cluster: &mut Cluster, loader: &mut FilterLoader, seconds: u32) -> Option<u64> {
    for _ in 0..4 * seconds {
        cluster.world.run_for(SECOND / 4);
        let (host, checker) = &cluster.clients[0];
        loader.update_filter(checker, || cluster.world.read_clock(*host));
    }
    cluster.get_client_status(0).filter_version
}
