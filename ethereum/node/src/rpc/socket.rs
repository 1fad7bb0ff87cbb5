//! One WebSocket, with its subscriptions.

use super::filters::{Filter, Topic, new_id};
use super::server::{respond, work};
use super::{Error, Node, Result, params::Params};
use axum::extract::ws::{Message, WebSocket};
use ethrex_common::U256;
use futures::SinkExt;
use serde_json::json;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const MAX_SUBSCRIPTIONS: usize = 100;
/// A new block wakes a socket at once. New transactions, and the rest of a backlog, wait for this.
const LOOK_AGAIN: Duration = Duration::from_millis(100);

struct Session {
    node: Arc<Node>,
    subscriptions: BTreeMap<U256, Filter>,
}

pub async fn converse(mut socket: WebSocket, node: Arc<Node>) {
    let mut tips = node.chain.tips.subscribe();
    let mut session = Session { node, subscriptions: BTreeMap::new() };
    let mut clock = tokio::time::interval(LOOK_AGAIN);
    clock.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        let subscribed = !session.subscriptions.is_empty();
        let request = tokio::select! {
            message = socket.recv() => match message {
                Some(Ok(message @ (Message::Text(_) | Message::Binary(_)))) => Some(message.into_data()),
                Some(Ok(_)) => continue,
                _ => return,
            },
            _ = tips.changed(), if subscribed => None,
            _ = clock.tick(), if subscribed => None,
        };
        let texts;
        (texts, session) = work(move || {
            let texts = match request {
                Some(text) => {
                    Ok(Vec::from_iter(respond(&text, |it, params| session.answer(it, params))))
                }
                None => session.news(),
            };
            (texts, session)
        })
        .await;
        // A client must not miss a log unawares, so an error ends the connection.
        let Ok(texts) = texts else { return };
        let mut messages =
            futures::stream::iter(texts.into_iter().map(|text| Ok(Message::text(text))));
        if socket.send_all(&mut messages).await.is_err() {
            return;
        }
    }
}

impl Session {
    fn answer(&mut self, method: &str, params: &Params) -> Result {
        match method {
            "eth_subscribe" if self.subscriptions.len() >= MAX_SUBSCRIPTIONS => {
                Err(Error::new(Error::LIMIT, "too many subscriptions"))
            }
            "eth_subscribe" => {
                let topic = match &*params.get::<String>(0)? {
                    "newHeads" => Topic::Heads,
                    "logs" => Topic::Logs(params.get::<Option<_>>(1)?.unwrap_or_default()),
                    "newPendingTransactions" if params.get::<Option<bool>>(1)? != Some(true) => {
                        Topic::Transactions
                    }
                    _ => return Err(Error::params("no such subscription")),
                };
                let id = new_id();
                self.subscriptions.insert(id, self.node.view().filter(topic)?);
                Ok(json!(id))
            }
            "eth_unsubscribe" => Ok(self.subscriptions.remove(&params.get(0)?).is_some().into()),
            _ => self.node.answer(method, params),
        }
    }

    fn news(&mut self) -> Result<Vec<String>> {
        let mut texts = vec![];
        for (id, filter) in &mut self.subscriptions {
            texts.extend(self.node.view().changes(filter)?.into_iter().map(|result| {
                let params = json!({ "subscription": id, "result": result });
                format!(r#"{{"jsonrpc":"2.0","method":"eth_subscription","params":{params}}}"#)
            }));
        }
        Ok(texts)
    }
}
