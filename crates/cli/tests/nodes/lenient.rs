//! A way to a node that takes `max_age_ms` out of every request.
//!
//! A test keeps a transaction pending by cutting its node off, and such a node rightly refuses a new
//! command's reads. Through this it answers them, as if they had come just before the cut.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread::spawn;

/// Gives a URL that leads to the node at `api`.
pub(crate) fn front(api: &str) -> String {
    spoiling(api, b"max_age_ms=", b'_')
}

/// The same for any `word`, whose first byte is replaced `with` another.
pub(crate) fn spoiling(api: &str, word: &'static [u8], with: u8) -> String {
    let node = api.trim_start_matches("http://").to_owned();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(node) = TcpStream::connect(&node) else { continue };
            let back = (node.try_clone().unwrap(), client.try_clone().unwrap());
            for (from, to) in [(client, node), back] {
                spawn(move || (pass_on(&from, &to, word, with), to.shutdown(Shutdown::Both)));
            }
        }
    });
    url
}

fn pass_on(mut from: &TcpStream, mut to: &TcpStream, word: &[u8], with: u8) -> io::Result<()> {
    to.set_nodelay(true)?;
    let mut bytes = vec![0; 1 << 16];
    while let length @ 1.. = from.read(&mut bytes)? {
        if let Some(at) = bytes[..length].windows(word.len()).position(|it| it == word) {
            bytes[at] = with;
        }
        to.write_all(&bytes[..length])?;
    }
    Ok(())
}
