//! Tests on real threads. They are one program, because each program compiles the engine anew.

mod clock;
mod false_pieces;
mod old_certificates;
