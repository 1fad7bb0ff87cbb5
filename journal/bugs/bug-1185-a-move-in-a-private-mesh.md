# Bug 1185: `lattice move` refused a move within a private mesh

**Fixed.** The test of the gateway's fixes at 55d2f5e1 found it.

With public APIs and a private mesh, the command judged the mesh's address by the APIs' reach. It now uses the mesh's own, as validators do. It costs nothing. `a_private_mesh_with_public_apis_allows_a_move_within_the_mesh` tests the judgement, without calling those addresses.
