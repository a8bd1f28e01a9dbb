//! The file format of a [`Topology`]. Format 0, of the releases before 0.3.0, derives all indices from that of the cell.

use std::net::SocketAddr;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::error::check_range;
use crate::{
    Cell, CellWorker, ConfigError, FrontendAddresses, FrontendGroup, GroupMove, OperatorSettings, STORE_COUNT, Topology,
};

const FORMAT_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredTopology {
    #[serde(default)]
    format_version: u8,
    settings: OperatorSettings,
    stores: [SocketAddr; STORE_COUNT],
    cells: Vec<StoredCell>,
    #[serde(default, skip_serializing_if = "GroupMove::is_unused")]
    group_move: GroupMove,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "expected a cell with index, workers and groups")]
enum StoredCell {
    Format1(Cell),
    Format0 { index: usize, workers: Vec<SocketAddr>, frontends: Vec<FrontendAddresses> },
}

impl Serialize for Topology {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { settings, stores, cells, group_move } = self.clone();
        let cells = cells.into_iter().map(StoredCell::Format1).collect();
        StoredTopology { format_version: FORMAT_VERSION, settings, stores, cells, group_move }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Topology {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        StoredTopology::deserialize(deserializer)?.try_into().map_err(D::Error::custom)
    }
}

impl TryFrom<StoredTopology> for Topology {
    type Error = ConfigError;

    fn try_from(
        StoredTopology { format_version, settings, stores, cells, group_move }: StoredTopology,
    ) -> Result<Self, ConfigError> {
        check_range("format_version", format_version, 0..=FORMAT_VERSION)?;
        check_range("groups_per_cell", settings.groups_per_cell, 1..=usize::MAX)?;
        let convert_cell = |cell| match cell {
            StoredCell::Format1(cell) => cell,
            StoredCell::Format0 { index, workers, frontends } => Cell {
                index,
                workers: (index * workers.len()..)
                    .zip(workers)
                    .map(|(index, address)| CellWorker { index, address })
                    .collect(),
                groups: (index * settings.groups_per_cell..)
                    .zip(frontends.chunks((frontends.len() / settings.groups_per_cell).max(1)))
                    .map(|(index, members)| FrontendGroup { index, members: members.to_vec() })
                    .collect(),
            },
        };
        Ok(Self { cells: cells.into_iter().map(convert_cell).collect(), settings, stores, group_move })
    }
}
