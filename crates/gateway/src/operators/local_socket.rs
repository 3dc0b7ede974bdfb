//! The socket through which root and the gateway's own user administer the operators without a token.
//!
//! It is an abstract Unix socket, named after the inode of the gateway's directory. A socket file there would need a
//! path under 108 bytes and free space, and would break copies of the directory.

use std::io::{self, BufReader};
use std::net::Shutdown;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use gerrow_api::ApiError;
use gerrow_runtime::print_warning;
use rustix::net::sockopt::socket_peercred;
use rustix::process::geteuid;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Authenticator, OperatorReport, OperatorRequest};

fn compute_address(data_directory: &Path) -> io::Result<SocketAddr> {
    let directory = data_directory.metadata()?;
    SocketAddr::from_abstract_name(format!("gerrow-operators-{}-{}", directory.dev(), directory.ino()))
}

/// Spawns the task that answers [`send_local_request`].
pub(super) fn start_listener(authenticator: Arc<Authenticator>, data_directory: &Path) {
    let bind_listener = || {
        let listener = UnixListener::bind_addr(&compute_address(data_directory)?)?;
        listener.set_nonblocking(true)?;
        tokio::net::UnixListener::try_from(listener)
    };
    let listener = match bind_listener() {
        Ok(listener) => listener,
        Err(error) => return print_warning!("gateway: cannot listen for `gerrow token --data-directory`: {error}"),
    };
    tokio::spawn(async move {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => drop(tokio::spawn(serve_request(authenticator.clone(), stream))),
                Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    });
}

async fn serve_request(authenticator: Arc<Authenticator>, mut stream: tokio::net::UnixStream) -> io::Result<()> {
    // An abstract socket has no permissions.
    if [0, geteuid().as_raw()].contains(&stream.peer_cred()?.uid()) {
        let mut request = Vec::new();
        stream.read_to_end(&mut request).await?;
        let reply = authenticator.handle_request(serde_json::from_slice(&request)?).await;
        stream.write_all(&serde_json::to_vec(&reply)?).await?;
    }
    Ok(())
}

/// Sends `request` to the gateway whose journal is in `data_directory`, and waits up to `timeout` for the reply.
pub fn send_local_request(
    data_directory: &Path,
    request: &OperatorRequest,
    timeout: Duration,
) -> Result<OperatorReport, ApiError> {
    let send_request = || {
        let stream = UnixStream::connect_addr(&compute_address(data_directory)?)?;
        let (own_user, gateway_user) = (geteuid().as_raw(), socket_peercred(&stream)?.uid.as_raw());
        // Any user can bind the address.
        if ![0, own_user, data_directory.metadata()?.uid()].contains(&gateway_user) {
            return Err(io::Error::other(format!(
                "its socket belongs to user {gateway_user}, but its directory does not"
            )));
        }
        if ![0, gateway_user].contains(&own_user) {
            return Ok(Err(ApiError::Forbidden(format!("run this as root, or as the gateway's user {gateway_user}"))));
        }
        stream.set_read_timeout(Some(timeout)).and_then(|()| stream.set_write_timeout(Some(timeout)))?;
        io::Write::write_all(&mut &stream, &serde_json::to_vec(request)?)?;
        stream.shutdown(Shutdown::Write)?;
        Ok(serde_json::from_reader(BufReader::new(stream))?)
    };
    send_request().unwrap_or_else(|error| {
        Err(ApiError::Unavailable(format!(
            "no answer from the gateway of {} ({error}); it must be running, in this network namespace",
            data_directory.display()
        )))
    })
}
