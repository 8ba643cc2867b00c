//! What a node decides at its ports. The server runs it on sockets and threads, and the simulator on neither.
//!
//! | module | decides |
//! |---|---|
//! | `gate` | what each client's credential allows |
//! | `writes` | whether a write through Kafka's API or HTTP may begin |
//! | `stop` | when a node that has been told to stop may end |
//! | [`kafka`] | when the Kafka port closes, and all that its gateway is told of the node |

mod gate;
pub mod kafka;
mod signal;
mod stop;
mod writes;

pub use gate::{Gate, Visitor};
pub use stop::Stop;
pub use writes::{Write, Writes};
