//! The requests that a follower forwards to the leader.
//!
//! The leader may hold a submission, and store it after a later one. It must therefore learn that the client has gone
//! before it gets any later request, and must hold nothing for a follower that can no longer tell it.

use std::collections::HashMap;

use gerrow_api::ApiError;
use gerrow_gateway_core::operation::Reply;
use tokio::sync::oneshot;

use crate::inbox::{ReplySender, Withdrawal};

struct ForwardedCall {
    reply: ReplySender,
    withdrawal: Withdrawal,
    is_withdrawn: bool,
}

/// A follower's unanswered calls, by ID.
#[derive(Default)]
pub struct ForwardedCalls(HashMap<u64, ForwardedCall>);

impl ForwardedCalls {
    pub fn insert_call(&mut self, id: u64, reply: ReplySender, withdrawal: Withdrawal) {
        self.0.insert(id, ForwardedCall { reply, withdrawal, is_withdrawn: false });
    }

    /// Without a `result`, the caller repeats the call.
    pub fn finish_call(&mut self, id: u64, result: Option<Result<Reply, ApiError>>) {
        if let Some((call, result)) = self.0.remove(&id).zip(result) {
            let _ = call.reply.send(result);
        }
    }

    /// Makes every caller repeat its call, and returns the earlier IDs.
    pub fn drop_calls(&mut self) -> Vec<u64> {
        self.0.drain().map(|(id, _)| id).collect()
    }

    /// Returns the IDs of the calls whose clients have withdrawn since the last invocation.
    pub fn take_withdrawn_ids(&mut self) -> Vec<u64> {
        let mut ids = Vec::new();
        self.0.retain(|&id, call| {
            let is_closed = call.reply.is_closed();
            if (is_closed || call.withdrawal.is_set()) && !std::mem::replace(&mut call.is_withdrawn, true) {
                ids.push(id);
            }
            !is_closed
        });
        ids
    }
}

/// The leader's unanswered calls, by their sender and ID. Dropping an element's sender ends the call without a result.
#[derive(Default)]
pub struct ReceivedCalls(HashMap<(usize, u64), (Withdrawal, oneshot::Sender<()>)>);

impl ReceivedCalls {
    /// Returns the driver's side of the call, and its result.
    pub fn insert_call(
        &mut self,
        sender: usize,
        id: u64,
    ) -> (ReplySender, Withdrawal, impl Future<Output = Option<Result<Reply, ApiError>>> + use<>) {
        let ((reply, result), (guard, cancellation)) = (oneshot::channel(), oneshot::channel());
        let withdrawal = Withdrawal::default();
        self.0.insert((sender, id), (withdrawal.clone(), guard));
        let result = async {
            tokio::select! {
                biased;
                _ = cancellation => None,
                result = result => result.ok(),
            }
        };
        (reply, withdrawal, result)
    }

    pub fn withdraw_call(&self, sender: usize, id: u64) {
        self.0.get(&(sender, id)).into_iter().for_each(|(withdrawal, _)| withdrawal.set_flag());
    }

    /// Withdraws each call of `sender`, which repeats those whose clients still wait.
    pub fn drop_calls(&mut self, sender: usize) {
        for (_, (withdrawal, guard)) in self.0.extract_if(|&(index, _), _| index == sender) {
            // In this order, the driver's refusal of the withdrawn request reaches no client.
            drop(guard);
            withdrawal.set_flag();
        }
    }

    pub fn remove_answered_calls(&mut self) {
        self.0.retain(|_, (_, guard)| !guard.is_closed());
    }
}
