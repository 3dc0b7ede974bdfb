//! Resolves host names for a service, to which a host without an address is like one that is down.

use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use super::log::log_warning;
use crate::{AddressBook, Fleet};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Waits until this host's own name resolves. The receiver gets a new book whenever a further name does.
pub fn start_resolver(fleet: Fleet, host_index: usize) -> anyhow::Result<(AddressBook, Receiver<AddressBook>)> {
    let mut book = AddressBook::create_unresolved(fleet)?;
    for error in book.resolve_remaining_hosts()? {
        log_warning(format_args!("warning: {error:#}; trying again every {RETRY_INTERVAL:?}"));
    }
    while book.list_unresolved_hosts().contains(&host_index) {
        thread::sleep(RETRY_INTERVAL);
        book.resolve_remaining_hosts()?;
    }
    let (first_book, (sender, receiver)) = (book.clone(), mpsc::channel());
    thread::Builder::new().name("resolver".into()).spawn(move || {
        while let unresolved @ [_, ..] = &book.list_unresolved_hosts()[..] {
            thread::sleep(RETRY_INTERVAL);
            match book.resolve_remaining_hosts() {
                Ok(errors) if errors.len() == unresolved.len() => {}
                Ok(errors) => {
                    log_warning(format_args!("A further host name resolves; {} remain unresolved.", errors.len()));
                    let _ = sender.send(book.clone());
                }
                Err(error) => log_warning(format_args!("warning: {error:#}")),
            }
        }
    })?;
    Ok((first_book, receiver))
}
