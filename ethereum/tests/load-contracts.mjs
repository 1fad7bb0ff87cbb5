// Prints the code that the node's example `load` needs: an ERC-20 as it is deployed, and Uniswap V2's constructors.
import { compile, require } from "./harness.mjs";

const token = compile().Token.evm.deployedBytecode.object;
const factory = require("@uniswap/v2-core/build/UniswapV2Factory.json").bytecode;
const router = require("@uniswap/v2-periphery/build/UniswapV2Router02.json").bytecode;
console.log(JSON.stringify({ token, factory, router }));
