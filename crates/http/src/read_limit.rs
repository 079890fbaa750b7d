//! Keeping the read buffers of a crowd of connections small, and noticing that a client has left.
//!
//! A connection's buffer grows with its largest read and its longest head, and stays so. Only a few
//! connections may therefore be *wide*. The others read a little at a time, and a long head of theirs waits
//! until a wide connection has closed.
//!
//! A request is dropped when its connection's reading side ends. That looks the same whether the client
//! has left or has only finished sending, so a request that is under way gets a moment to be answered.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Sleep, sleep};
use tokio_util::sync::PollSemaphore;

/// How many connections may be wide.
pub(super) const WIDE_CONNECTIONS: usize = 512;
/// Half of the buffer that a connection begins with, which a read that filled it would double.
const SMALL_READ_BYTES: usize = 4 << 10;
/// A head of up to this length never waits.
const SHORT_HEAD_BYTES: usize = 8 << 10;
/// How long a request goes on after its client has closed the sending side.
const LAST_MOMENT: Duration = Duration::from_millis(500);

/// What a connection is reading.
#[derive(Debug, Clone, Copy)]
pub(super) enum Part {
    /// A request's head, of which so many bytes have come.
    Head(usize),
    /// Its body, which leaves the buffer as it comes, and then nothing until it is answered.
    Body,
}

/// A connection's reading side, rationed.
pub(super) struct LimitedReader<'a, R> {
    reader: R,
    part: &'a Mutex<Part>,
    places: PollSemaphore,
    width: Option<OwnedSemaphorePermit>,
    last_moment: Option<Pin<Box<Sleep>>>,
}

impl<'a, R> LimitedReader<'a, R> {
    /// Whoever answers requests keeps `part` true. A wide connection holds one of the `places`.
    pub(super) fn new(reader: R, part: &'a Mutex<Part>, places: Arc<Semaphore>) -> Self {
        Self { reader, part, places: PollSemaphore::new(places), width: None, last_moment: None }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for LimitedReader<'_, R> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (this, before) = (self.get_mut(), buffer.filled().len());
        ready!(this.poll_rationed(context, buffer))?;
        if buffer.filled().len() == before && matches!(*this.part.lock(), Part::Body) {
            let moment = this.last_moment.get_or_insert_with(|| Box::pin(sleep(LAST_MOMENT)));
            ready!(moment.as_mut().poll(context));
        }
        Poll::Ready(Ok(()))
    }
}

impl<R: AsyncRead + Unpin> LimitedReader<'_, R> {
    fn poll_rationed(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { reader, part, places, width, .. } = self;
        if width.is_none() && matches!(*part.lock(), Part::Head(SHORT_HEAD_BYTES..)) {
            *width = ready!(places.poll_acquire(context));
        }
        if width.is_some() {
            return Pin::new(reader).poll_read(context, buffer);
        }
        let mut room = [std::mem::MaybeUninit::uninit(); SMALL_READ_BYTES];
        let mut small = ReadBuf::uninit(&mut room[..SMALL_READ_BYTES.min(buffer.remaining())]);
        ready!(Pin::new(reader).poll_read(context, &mut small))?;
        buffer.put_slice(small.filled());
        match &mut *part.lock() {
            Part::Head(bytes) => *bytes += small.filled().len(),
            Part::Body if small.remaining() == 0 => {
                *width = places.clone_inner().try_acquire_owned().ok();
            }
            Part::Body => {}
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, repeat};

    use super::*;

    #[test]
    fn without_a_permit_a_body_comes_in_small_reads_and_a_long_head_waits() {
        let (places, mut buffer) = (Arc::new(Semaphore::new(1)), vec![0; 64 << 10]);
        let [body, other_body, head] = [Part::Body, Part::Body, Part::Head(0)].map(Mutex::new);
        let [mut wide, mut narrow, mut waiting] = [&body, &other_body, &head]
            .map(|part| LimitedReader::new(repeat(0), part, places.clone()));
        let mut reads = |reader: &mut LimitedReader<_>| {
            [(); 3].map(|()| reader.read(&mut buffer).now_or_never().map(|it| it.unwrap() >> 10))
        };
        assert_eq!(reads(&mut wide), [Some(4), Some(64), Some(64)]);
        assert_eq!(reads(&mut narrow), [Some(4); 3]);
        assert_eq!(reads(&mut waiting), [Some(4), Some(4), None]);
        drop(wide);
        assert_eq!(reads(&mut waiting), [Some(64); 3]);
    }
}
