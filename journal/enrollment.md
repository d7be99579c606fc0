# Enrollment and the signing key

## Problem

A host must enroll with one command while the organizer's laptop is off, and the node's private key must not
leave the node. A member exists only once a signed roster lists its public key, so something has to sign at
that time.

## Options

Only the last was built. The others were rejected by reasoning, not measurement.

| Option | Outcome |
|---|---|
| Derive the node's key from its code, and sign the roster in advance | No online key, but the organizer and anyone who reads the e-mail hold the private key. |
| Queue requests until the laptop signs | The node does nothing until then. It remains as `keygen` and `register`. |
| The catalog signs | One service and one port, but the key sits in the process with the most public routes and parsers. |
| An offline root key that delegates to an online key | The online key could still admit false members until it was replaced. key-rotation.md compares it with the chain of keys that was built. |
| A registrar process under its own user | Chosen. It has one route that takes input, limited to 4 kB and parsed only after authentication. |

## Details that changed the design

- A volunteer's server often has no TLS certificate. The code is therefore never sent: a secret derived from it
  encrypts both messages, which also authenticates the network's key to the node. A recorded exchange allows
  offline guessing, so a code has 100 bits instead of the usual 8 digits.
- The first plan had `enroll` wait for the roster and download it. Publications are batched, and the first one
  waits for five nodes, so the first host would have waited for days. Now the node waits instead, and the same
  code repairs a damaged roster file.
- Replacing a device by changing the key of its record would invalidate its stored picks and votes. A
  replacement is a revocation and a new index.
- Revoking past committee members invalidates the epoch changes that they signed, and nodes verify that chain
  at every start. Such a publication advances `initial_epoch` just past the last change that a revoked member
  signed, and no further, so that later certificates in a backlog still verify.
- A restored backup would reuse version numbers and indexes, and would undo revocations. `restore` requires a
  current roster, and `publish` refuses a registry that does not extend the roster file.

## A crash found on the way

The first test that read a generated `node.toml` died with a segmentation fault, in unrelated code. The first
guess, a memoryview of the mapped roster collected in a cycle, was wrong. gdb showed msgspec 0.23's
`TypeNode_traverse`. Building a decoder for each Struct in a forked process and collecting garbage isolated one
type: a union of a constrained float and a fixed-length tuple. It is now a variable-length tuple with length
limits.
