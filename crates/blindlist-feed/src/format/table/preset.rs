//! The settings of known feeds.

use blindlist_table::ThreatType;

use super::vocabulary::Keyword;
use crate::{ConflictWinner, Preset};

/// The categories of MISP attributes.
const MISP_CATEGORIES: &str = "internalreference targetingdata antivirusdetection payloaddelivery artifactsdropped \
    payloadinstallation persistencemechanism networkactivity payloadtype attribution externalanalysis financialfraud \
    supporttool socialnetwork person other";

/// One export of a known feed. Names and values are [`Keyword`]s.
#[derive(Clone, Copy)]
pub(in crate::format) struct Export {
    pub(super) preset: Preset,
    /// The names that identify the export. The first is its URL column.
    pub(super) columns: &'static [&'static str],
    pub(super) description_column: Option<&'static str>,
    /// A row with a value in this column lists nothing.
    pub(super) end_column: Option<&'static str>,
    pub(super) threat_type: Option<ThreatType>,
    /// The further statuses or categories of listed rows, separated by spaces.
    listing_values: &'static str,
    pub(super) conflict_winner: Option<ConflictWinner>,
}

const PHISHTANK: Export = Export {
    preset: Preset::Phishtank,
    columns: &["url", "phishid"],
    description_column: Some("target"),
    end_column: None,
    threat_type: Some(ThreatType::Phishing),
    listing_values: "",
    conflict_winner: None,
};

const URLHAUS: Export = Export {
    preset: Preset::Urlhaus,
    columns: &["url", "urlhauslink"],
    description_column: Some("threat"),
    threat_type: Some(ThreatType::Malware),
    listing_values: "unknown",
    ..PHISHTANK
};

const THREATFOX: Export = Export {
    preset: Preset::Threatfox,
    columns: &["iocvalue", "malwareprintable"],
    description_column: Some("malwareprintable"),
    ..URLHAUS
};

const FEODO: Export = Export {
    preset: Preset::Feodo,
    columns: &["dstip", "dstport", "malware"],
    description_column: Some("malware"),
    ..URLHAUS
};

const MISP: Export = Export {
    preset: Preset::Misp,
    columns: &["value", "type", "toids"],
    description_column: None,
    threat_type: None,
    listing_values: MISP_CATEGORIES,
    ..PHISHTANK
};

/// The register as JSON, and its log of `block` and `unblock` actions, which is in chronological order.
const CERT_POLSKA: Export = Export {
    preset: Preset::CertPolska,
    columns: &["domainaddress", "registerpositionid"],
    description_column: None,
    end_column: Some("deletedate"),
    conflict_winner: Some(ConflictWinner::LastRow),
    ..PHISHTANK
};

const EXPORTS: &[Export] = &[
    PHISHTANK,
    URLHAUS,
    Export { columns: &["url", "urlhausreference"], ..URLHAUS },
    THREATFOX,
    Export { columns: &["ioc", "malwareprintable"], ..THREATFOX },
    FEODO,
    Export { columns: &["ipaddress", "port", "status", "hostname", "malware"], ..FEODO },
    MISP,
    CERT_POLSKA,
    Export { columns: &["domainaddress", "deletedate"], ..CERT_POLSKA },
    Export { columns: &["adresdomeny"], end_column: Some("datawykreslenia"), ..CERT_POLSKA },
];

impl Export {
    /// Returns the export that has all of its columns among `names`, or that of a stated `preset` with its URL column.
    pub fn find<'a>(names: impl Iterator<Item = &'a str> + Clone, preset: Option<Preset>) -> Option<&'static Self> {
        let has_column = |keyword: &&str| names.clone().any(|name| Keyword::from_name(name).as_str() == *keyword);
        EXPORTS.iter().find(|export| match preset {
            Some(preset) => export.preset == preset && has_column(&export.columns[0]),
            None => export.columns.iter().all(has_column),
        })
    }

    pub(super) fn is_listing_value(&self, value: &str) -> bool {
        let keyword = Keyword::from_value(value);
        self.listing_values.split_whitespace().any(|word| word == keyword.as_str())
    }
}
