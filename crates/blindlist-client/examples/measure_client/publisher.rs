//! A list that grows on command, with the real publisher's static files. `experiments/downloads` drives it.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;

use blindlist_client::read_clock;
use blindlist_protocol::{DeploymentSpec, Profile};
use blindlist_server::FilterWriter;
use blindlist_table::{Change, Geometry, PopularSites, PrefilterState, Record, Table, ThreatType};
use blindlist_url::hash_expression;

use crate::Result;
use crate::frontend::MockService;

const VERSION_INTERVAL_SECONDS: u64 = 300;

/// Lists the sites `0.test`, `1.test` and so on.
pub struct MockPublisher {
    pub service: MockService,
    writer: FilterWriter,
    table: Table,
    state: PrefilterState,
}

impl MockPublisher {
    /// Writes `client.toml` to `directory`, and the static files to its subdirectory `files`.
    pub fn start(spec: &DeploymentSpec, record_count: u64, ip: Ipv4Addr, directory: &Path) -> Result<Self> {
        let service = MockService::start(spec, ip)?;
        fs::write(directory.join("client.toml"), toml::to_string(&service.deployment.get_client_config())?)?;
        let table =
            Table::build(Geometry::new(spec.generation.max_records)?, [0; 32], (0..record_count).map(create_record))?;
        let format = spec.create_link_profile().get_prefilter_format().ok_or("the profile has no prefilter")?;
        let state = PrefilterState::from_table(format, &table, &PopularSites::default())?;
        Ok(Self { writer: service.create_writer(&directory.join("files"))?, service, table, state })
    }

    /// Publishes additions only, which give the largest deltas. Returns the version's number.
    pub fn publish_version(&mut self, change_count: u64, age_seconds: u64) -> Result<u64> {
        let changes = (self.table.record_count()..).take(change_count as usize).map(create_record).map(Change::Upsert);
        let (delta, _) = self.table.compute_delta(changes.collect::<Vec<_>>(), false)?;
        let delta =
            self.state.apply_delta(&self.table.apply_delta(&delta, &[0; 32])?, &self.table, None)?.delta().encode();
        let issue_time = read_clock().unix_seconds - age_seconds;
        let version = self.service.sign_version(Some(self.state.filter().digest()), &delta, issue_time);
        let number = version.manifest.get_unverified().number;
        self.writer.write_versions(&[(version.clone().into(), Some(delta.clone()))], self.state.filter())?;
        self.service.list_version(version, delta, 1);
        Ok(number)
    }
}

fn create_record(index: u64) -> Record {
    Record::new(hash_expression(&format!("{index}.test/")), ThreatType::Malware, "").expect("the detail fits")
}

/// Each line of the standard input, `VERSION_COUNT CHANGE_COUNT AGE_SECONDS`, publishes versions whose issue times are
/// five minutes apart and end at that age. The number of the last one is printed.
pub fn serve_versions(max_records: u64, record_count: u64, ip: Ipv4Addr, directory: &Path) -> Result {
    let spec = DeploymentSpec::with_load(Profile::Fleet, max_records, 30_000, 2, 2)?;
    let mut publisher = MockPublisher::start(&spec, record_count, ip, directory)?;
    for line in std::io::stdin().lines() {
        let fields = line?.split(' ').map(str::parse).collect::<std::result::Result<Vec<u64>, _>>()?;
        let [version_count, change_count, age_seconds] = fields[..] else {
            return Err("expected three numbers".into());
        };
        let mut ages = (0..version_count).rev().map(|index| age_seconds + index * VERSION_INTERVAL_SECONDS);
        println!("{}", ages.try_fold(0, |_, age| publisher.publish_version(change_count, age))?);
    }
    Ok(())
}
