//! Answers other replicas.

use anyhow::{Context, ensure};
use bytes::Bytes;

use super::{Envelope, Request, Response};
use crate::Replica;
use crate::consensus::State;

impl Replica {
    /// Serves one call from another replica, whose identity the caller has checked.
    pub(crate) async fn answer_peer(&self, body: Bytes) -> postcard::Result<Bytes> {
        let envelope: Envelope = postcard::from_bytes(&body)?;
        drop(body);
        if let Some(boots) = &envelope.boots {
            self.peers.learn_boots(boots);
        }
        let under = envelope.under;
        let refusal = || {
            let boots = &self.peers.known().boots;
            let differ = under.is_some_and(|under| under != boots.fingerprint());
            differ.then(|| Response::OtherBoots(boots.clone()))
        };
        let response = match refusal() {
            Some(refusal) => refusal,
            None => {
                let response = self.respond(envelope).await;
                // If a replica started meanwhile, the answer that it got may have come too soon
                // to hold this vote or these entries. They must then not be counted.
                refusal().unwrap_or_else(|| {
                    response.unwrap_or_else(|error| Response::Failed(format!("{error:#}")))
                })
            }
        };
        postcard::to_stdvec(&response).map(Bytes::from)
    }

    async fn respond(&self, Envelope { to, request, .. }: Envelope) -> anyhow::Result<Response> {
        ensure!(
            to == self.id,
            "this is replica {}, not replica {to}",
            self.id
        );
        let raft = || self.raft.get().context("the replica is still recovering");
        Ok(match request {
            Request::Append(append) => {
                Response::Appended(raft()?.append_entries(append).await?.into())
            }
            Request::Vote(request) => Response::Vote(raft()?.vote(request).await?),
            Request::PreVote(request) => {
                ensure!(!self.log.is_voting(), "an election is under way");
                Response::Vote(raft()?.pre_vote(request).await?)
            }
            Request::HandOver(request) => {
                Response::HandedOver(raft()?.handle_transfer_leader(request).await?)
            }
            Request::Install(vote, snapshot) => {
                let raft = raft()?;
                let archive = State::decode(&snapshot.state)?.archive;
                self.payloads.fetch_archive(&archive).await?;
                Response::Installed(raft.install_full_snapshot(vote, (*snapshot).into()).await?)
            }
            Request::Recover => {
                Response::Answer(self.log.answer(self.has_joined()), self.log.addresses())
            }
            Request::CopyLog => Response::Image(Box::new(self.log.image())),
            Request::Lead(task) => Response::Led(self.lead(task).await),
            Request::Store(upload) => {
                Response::Stored(self.payloads.local.put_upload(upload).await?)
            }
            Request::Fetch(digest) => Response::Payload(self.payloads.holding(digest).await),
            Request::Check(parts) => Response::Checked(self.check_sets(parts).await?),
            Request::IsWhole => Response::IsWhole(self.repair.missing() == Some(0)),
            Request::Time => Response::Time((self.clock.own)()),
        })
    }
}
