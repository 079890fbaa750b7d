//! Standard output. With `--json` it gets exactly one object: the result, or else the error.

use std::io::{self, StdoutLock, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use marrowgate_client::Error;
use marrowgate_client::api::ErrorCode;
use serde_json::json;

static HAS_BEGUN: AtomicBool = AtomicBool::new(false);

/// Standard output, locked. Every result is written through this.
pub(crate) struct Out(StdoutLock<'static>);

impl Out {
    pub(crate) fn lock() -> Self {
        Self(io::stdout().lock())
    }
}

impl Write for Out {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        HAS_BEGUN.store(true, Ordering::Relaxed);
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Prints an error as JSON, unless the command has printed a result, such as a failed receipt.
pub(crate) fn print_error(error: &anyhow::Error) {
    if HAS_BEGUN.load(Ordering::Relaxed) {
        return;
    }
    let mut object = json!({ "error": format!("{error:#}") });
    let of_client = error.chain().find_map(|cause| cause.downcast_ref::<Error>());
    if let Some(Error::OutcomeUnknown { id, .. }) = of_client {
        (object["code"], object["id"]) = (json!(ErrorCode::InDoubt), json!(id));
    } else if let Some(code) = of_client.and_then(Error::code) {
        object["code"] = json!(code);
    }
    // Standard error has the message too.
    _ = writeln!(Out::lock(), "{object}");
}
