//! Loopback ports that stay a devnet's own, even while one of its nodes is down.
//!
//! A TCP port is claimed by holding the UDP port of the same number. Devnets in any process respect
//! that, the node can still bind, and the claim ends with the process. Ports are chosen below the
//! range from which systems number outgoing connections.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use super::{DevnetError, Result};

const CHOICE: Range<u16> = 10_000..32_000;

/// Ports that are claimed until this is dropped.
#[derive(Debug, Default)]
pub struct Ports(Vec<UdpSocket>);

pub(super) fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

impl Ports {
    pub(super) fn claim(&mut self, port: u16) -> Result<u16> {
        let claim = UdpSocket::bind(loopback(port)).map_err(|_| DevnetError::PortTaken(port))?;
        TcpListener::bind(loopback(port)).map_err(|_| DevnetError::PortTaken(port))?;
        self.0.push(claim);
        Ok(port)
    }

    /// Claims `count` ports: from `base` upwards, or any that are free.
    pub fn claim_many(&mut self, base: Option<u16>, count: usize) -> Result<Vec<u16>> {
        let claimed: Vec<u16> = match base {
            Some(base) => {
                (base..=u16::MAX).take(count).map(|port| self.claim(port)).collect::<Result<_>>()?
            }
            None => {
                let skip = getrandom::u32().unwrap_or_default() as usize % CHOICE.len();
                let each = CHOICE.cycle().skip(skip).take(CHOICE.len());
                each.filter_map(|port| self.claim(port).ok()).take(count).collect()
            }
        };
        if claimed.len() == count { Ok(claimed) } else { Err(DevnetError::NoPorts(count)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claimed_port_can_be_listened_on_but_not_claimed_again() {
        let mut ports = Ports::default();
        let port = ports.claim_many(None, 1).unwrap()[0];
        assert!(matches!(Ports::default().claim(port), Err(DevnetError::PortTaken(_))));
        TcpListener::bind(loopback(port)).unwrap();
    }
}
