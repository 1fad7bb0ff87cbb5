//! The methods that ethrex answers by itself.

use super::params::{Named, Params};
use super::{Error, Result, View, quantity};
use crate::{chain::Chain, wait};
use ethrex_blockchain::{Blockchain, BlockchainOptions};
use ethrex_p2p::types::{Node, NodeRecord};
use ethrex_rpc::utils::RpcRequest;
use ethrex_rpc::{ClientVersion, NodeData, RpcApiContext, RpcErrorMetadata, RpcNamespace};
use serde_json::json;
use std::sync::Arc;

/// The library wants a peer's identity, although no socket is opened for peers.
pub fn context(chain: &Chain) -> anyhow::Result<RpcApiContext> {
    let nobody = Node::new([127, 0, 0, 1].into(), 0, 0, Default::default());
    let key = secp256k1::SecretKey::from_byte_array(&[1; 32])?;
    let [name, version, branch, commit, os, rust] = Default::default();
    Ok(RpcApiContext {
        storage: chain.store.clone(),
        blockchain: Arc::new(Blockchain::new(chain.store.clone(), BlockchainOptions::default())),
        active_filters: Default::default(),
        syncer: None,
        peer_handler: None,
        node_data: NodeData {
            jwt_secret: Default::default(),
            local_node_record: NodeRecord::from_node(&nobody, 0, &key)?,
            local_p2p_node: nobody,
            client_version: ClientVersion::new(name, version, branch, commit, os, rust),
            extra_data: Default::default(),
        },
        gas_tip_estimator: Default::default(),
        log_filter_handler: None,
        gas_ceil: chain.tips().latest.gas_limit,
        block_worker_channel: tokio::sync::mpsc::unbounded_channel().0,
        ws: None,
        allowed_namespaces: Arc::new([RpcNamespace::Eth, RpcNamespace::Debug].into()),
    })
}

impl View<'_> {
    pub(super) fn ask_library(&self, method: &str, params: &Params) -> Result {
        let mut all = params.0.clone();
        // The store's own tags can be ahead of what is shown, so it gets numbers.
        let mut pin = |at: usize| -> Result<u64> {
            let number = self.header(params.get(at)?)?.number;
            all[at] = quantity(number);
            Ok(number)
        };
        let mut traced = None;
        match method {
            "eth_blobBaseFee" => return Ok(quantity(1)),
            "eth_config" => {}
            "eth_feeHistory" => {
                pin(1)?;
                all.resize(3, json!([]));
                all[2] = params.get::<Option<Vec<f64>>>(2)?.unwrap_or_default().into();
                if let Some(count) = all[0].as_u64() {
                    all[0] = quantity(count);
                }
            }
            "debug_getRawHeader" | "debug_getRawBlock" | "debug_getRawReceipts" => _ = pin(0)?,
            "debug_traceBlockByNumber" => traced = Some(pin(0)?),
            "debug_traceTransaction" => {
                let place = self.place(params.hash(0)?)?;
                let (mined, _) = place.ok_or(Error::refused("transaction not found"))?;
                traced = self.number(Named::Hash(mined.block.hash()))?;
            }
            _ => {
                let absent = format_args!("the method {method} does not exist/is not available");
                return Err(Error::new(Error::NO_METHOD, absent));
            }
        }
        // The library would not notice that the state which it reads is being pruned.
        let check = || match traced {
            Some(number) if number <= self.chain.tips().floor => {
                Err(Error::refused(format_args!("the state before block {number} is pruned")))
            }
            _ => Ok(()),
        };
        check()?;
        let request = RpcRequest::new(method, Some(all));
        let answer = wait(ethrex_rpc::map_http_requests(&request, self.node.library.clone()));
        check()?;
        answer.map_err(|error| {
            let RpcErrorMetadata { code, message, .. } = error.into();
            Error::new(code, message)
        })
    }
}
