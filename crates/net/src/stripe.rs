//! One connection of a lane, which can have TCP send fewer acknowledgements.
//!
//! After every silence longer than its time-out, Linux acknowledges each of the next 16 packets by
//! itself. Between producers all traffic comes in such bursts, so half of all packets would be
//! acknowledgements. A socket can ask for the usual one in two, but Linux forgets that whenever a
//! delayed acknowledgement falls due. So it is asked again after each read and each write. Producers
//! send at the same moments, so a write comes just before the peer's burst. See `journal/packets.md`.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf, ReadHalf, WriteHalf};

use super::tls::Connection;

pub(super) struct Stripe {
    connection: Connection,
    delays_acks: bool,
}

impl Stripe {
    pub(super) fn split(
        connection: Connection,
        delays_acks: bool,
    ) -> (ReadHalf<Self>, WriteHalf<Self>) {
        tokio::io::split(Self { connection, delays_acks })
    }

    fn delay_acks(&self) {
        // After a refusal the socket works as usual.
        #[cfg(target_os = "linux")]
        if self.delays_acks {
            let _ = socket2::SockRef::from(self.connection.get_ref().0).set_tcp_quickack(false);
        }
    }
}

impl AsyncRead for Stripe {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.connection).poll_read(context, buffer);
        if read.is_pending() {
            self.delay_acks();
        }
        read
    }
}

impl AsyncWrite for Stripe {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.connection).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.connection).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.connection.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.delay_acks();
        Pin::new(&mut self.connection).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_shutdown(context)
    }
}
