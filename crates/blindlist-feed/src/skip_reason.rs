//! Why an import leaves out one entry.

use serde::Serialize;

/// Why an entry was skipped. No variant contains the entry's text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum SkipReason {
    /// The text is not a URL, a host name or an IP address.
    #[error("not a URL, host name or IP address")]
    InvalidUrl,
    /// The URL is longer than [`blindlist_url::MAX_URL_BYTES`].
    #[error("URL exceeds the limit of {} bytes", blindlist_url::MAX_URL_BYTES)]
    UrlTooLong,
    /// The bytes are not UTF-8, so the intended characters are unknown.
    #[error("text is not valid UTF-8; save the file as UTF-8")]
    InvalidUtf8,
    /// A name without a scheme has no dot.
    #[error("host name has no dot")]
    NameWithoutDot,
    /// The whole of the local machine, such as `127.0.0.1`, or a private address, such as `192.168.1.1`.
    #[error("host is the local machine, a private address, or an IP address in a hosts-file line")]
    LocalName,
    /// A CIDR range, which no expression can represent.
    #[error("IP address ranges are not supported")]
    AddressRange,
    /// A `*` other than a leading `*.` or a trailing `/*`.
    #[error("`*` is supported only as a leading `*.` or a trailing `/*`")]
    UnsupportedWildcard,
    /// The wildcard has no effect, because no lookup tries so long a suffix or prefix. The entry or exception itself is imported.
    #[error(
        "only the exact host or directory matches: an entry of six labels or four directories covers nothing below it"
    )]
    WildcardTooDeep,
    /// A line of a plain list may be a URL and further columns. The whole line is imported as one URL.
    #[error(
        "the URL before the space, `,`, `;` or `|` is not listed, only the whole line as one URL; start a remark with \
         ` #`, or quote the URL or state `format = \"plain\"` if it is one"
    )]
    PossibleColumns,
    /// An Adblock rule has `*` within its path or query. The URL with that literal character is imported.
    #[error("only the URL with a literal `*` is listed, and no other URL that the pattern matches")]
    LiteralWildcard,
    /// An Adblock rule has no end anchor. Its page and directory are imported.
    #[error("the rule matches any continuation and case of its path, but applies only to that page and directory")]
    PrefixRule,
    /// An Adblock rule with a path lacks `$match-case`. Its spelling is imported.
    #[error("the rule matches its path in any case, but applies only to this spelling")]
    CaseInsensitiveRule,
    /// A STIX pattern joins a location and another object with `OR`. The location is imported.
    #[error("an alternative of the pattern is not a URL, host name or IP address, and is not listed")]
    UnsupportedAlternative,
    /// An Adblock pattern, narrowed rule or element-hiding rule.
    #[error("Adblock rule does not block every navigation to one host or URL")]
    UnsupportedRule,
    /// An Adblock `@@` or `$badfilter` rule, or an element of an allow array.
    #[error("exception; it lists nothing, and exempts its host or URL from this file's equal and wider entries")]
    Exception,
    /// A file hash, an e-mail address or another indicator that a browser does not open.
    #[error("indicator type is not a URL, host name or IP address")]
    UnsupportedIndicator,
    /// The record is marked benign or deleted, or has MISP's `to_ids` off.
    #[error("record is marked as benign, deleted or not for detection")]
    NotAThreat,
    /// The record withdraws an entry that another record lists, and wins.
    #[error("record withdraws an entry that another record lists, so the entry is not listed; see `conflict_winner`")]
    ConflictingRows,
    /// A STIX pattern has a condition that no entry can represent, or is in another language.
    #[error("pattern is not a STIX comparison with `=` or `IN`, or several of them joined by `OR`")]
    UnsupportedPattern,
    /// The import's time is before a STIX indicator's `valid_from`, or not before its `valid_until`.
    #[error("indicator has expired, or is not yet valid")]
    OutsideValidity,
    /// A STIX timestamp is malformed.
    #[error("`valid_from` or `valid_until` is not an RFC 3339 time in UTC")]
    InvalidTime,
    /// The record does not meet the settings' `row_filter`.
    #[error("record does not meet `row_filter`")]
    RowFilter,
    /// A MISP attribute holds the host of a URL, whose other pages may be harmless.
    #[error("MISP attribute is only a part of its object's URL")]
    UrlPart,
    /// The JSON object has an `error` key.
    #[error("JSON object is an error response")]
    ErrorResponse,
    /// The entry would list every site under a public suffix.
    #[error("entry covers a whole public suffix and public suffixes are not allowed")]
    PublicSuffix,
    /// The JSON is malformed, or a field has the wrong type.
    #[error("not a JSON object with string fields")]
    InvalidJson,
    /// The object or record has no field for a URL.
    #[error("`url` is missing")]
    MissingUrl,
    /// The object or record leaves its URL blank.
    #[error("`url` is empty")]
    EmptyUrl,
    /// The record has more fields than the header, so its URL may be split or in another column.
    #[error("CSV record has more fields than the header; quote fields that contain the delimiter")]
    TooManyFields,
    /// A line above the CSV header that is not a comment.
    #[error("line precedes the CSV header")]
    AboveHeader,
    /// `op` has an unknown value, or an update's entry lacks it and may be a delete.
    #[error("`op` must be upsert or delete")]
    InvalidOperation,
    /// `detail` does not fit in a record.
    #[error("`detail` exceeds the limit of {} bytes", blindlist_table::MAX_DETAIL_SIZE)]
    DetailTooLong,
}

impl SkipReason {
    /// Returns whether the entry was not understood, as opposed to recognised as something that is not listed.
    pub(crate) fn is_unreadable(self) -> bool {
        use SkipReason::*;
        match self {
            InvalidUrl | InvalidUtf8 | NameWithoutDot | InvalidTime | ErrorResponse | InvalidJson | MissingUrl
            | TooManyFields | InvalidOperation => true,
            UrlTooLong
            | LocalName
            | AddressRange
            | UnsupportedWildcard
            | UnsupportedRule
            | Exception
            | UnsupportedIndicator
            | NotAThreat
            | PublicSuffix
            | EmptyUrl
            | AboveHeader
            | DetailTooLong
            | WildcardTooDeep
            | RowFilter
            | UrlPart
            | ConflictingRows
            | PossibleColumns
            | LiteralWildcard
            | UnsupportedPattern
            | OutsideValidity
            | PrefixRule
            | CaseInsensitiveRule
            | UnsupportedAlternative => false,
        }
    }
}
