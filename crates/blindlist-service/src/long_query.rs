//! Queries that are longer than `http::Uri` can hold. hyper answers those with status 414, and has no setting for it.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use axum::body::Bytes;
use blindlist_runtime::{OsRandom, Random, lock};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A TCP stream, or the plaintext of a TLS stream.
pub(crate) trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

/// A request line of at most this size has a target that `http::Uri` accepts.
const MAX_PLAIN_LINE_SIZE: usize = u16::MAX as usize;
const METHOD_PREFIX: &[u8] = b"GET ";

/// hyper reads at most one request ahead of the one that it has parsed.
const MAX_QUERY_COUNT: usize = 2;

/// The extension of a GET request whose query was too long for its URI, which has a random token instead.
#[derive(Clone)]
pub struct LongQuery(pub Bytes);

/// The removed queries of one connection. Each belongs to the request whose URI has its token.
#[derive(Default)]
pub(crate) struct LongQueries(Mutex<VecDeque<(String, LongQuery)>>);

impl LongQueries {
    pub fn take_query(&self, token: &str) -> Option<LongQuery> {
        let mut queries = lock(&self.0);
        let index = queries.iter().position(|(candidate, _)| candidate == token)?;
        queries.remove(index).map(|(_, query)| query)
    }

    /// Replaces the query in the first line of `input` by a token, if that line is too long.
    fn replace_query(&self, input: &mut Vec<u8>) -> Option<()> {
        let line_size = input.iter().position(|&byte| byte == b'\n').filter(|&size| size > MAX_PLAIN_LINE_SIZE)?;
        let end = input[..line_size].iter().rposition(|&byte| byte == b' ')?;
        let start = input[..end].iter().position(|&byte| byte == b'?')? + 1;
        let token = OsRandom.next_u64().to_string();
        let query = LongQuery(input.splice(start..end, token.bytes()).collect());
        let mut queries = lock(&self.0);
        if queries.len() == MAX_QUERY_COUNT {
            queries.pop_front();
        }
        queries.push_back((token, query));
        Some(())
    }
}

/// Removes a long query from the line of each request that follows the previous response.
pub(crate) struct LongQueryStream {
    stream: Box<dyn ByteStream>,
    max_line_size: usize,
    queries: Arc<LongQueries>,
    is_request_start: bool,
    /// The start of a request, until its line is complete.
    line: Vec<u8>,
    /// What the next reads return.
    output: Bytes,
}

impl LongQueryStream {
    pub fn new(stream: Box<dyn ByteStream>, max_line_size: usize, queries: Arc<LongQueries>) -> Self {
        Self { stream, max_line_size, queries, is_request_start: true, line: Vec::new(), output: Bytes::new() }
    }

    /// Reads until the line is complete, too long or not that of a GET request, and moves the input to `output`.
    fn poll_line(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut buffer = [0; 8192];
        loop {
            let mut chunk = ReadBuf::new(&mut buffer);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut chunk))?;
            self.line.extend_from_slice(chunk.filled());
            let is_get = self.line.iter().zip(METHOD_PREFIX).all(|(actual, expected)| actual == expected);
            let is_complete = chunk.filled().is_empty() || chunk.filled().contains(&b'\n');
            if self.line.len() > self.max_line_size || !is_get {
                break;
            } else if is_complete {
                self.queries.replace_query(&mut self.line);
                break;
            }
        }
        (self.output, self.is_request_start) = (std::mem::take(&mut self.line).into(), false);
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for LongQueryStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.output.is_empty() && self.is_request_start {
            ready!(self.poll_line(context))?;
        }
        if self.output.is_empty() {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        let size = self.output.len().min(buffer.remaining());
        buffer.put_slice(&self.output.split_to(size));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for LongQueryStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.is_request_start = true;
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
