# Fuzzing the decoders

## Problem

Checksums stop random damage before it reaches a decoder, so no fault test had given the decoders of frames, snapshots and
records a malformed input.

## Generating inputs

A list of sample messages would go out of date with every new variant, and a derived generator needs an attribute on every
type. Postcard tells "more bytes needed" from "invalid", so the seeded test instead appends random bytes, takes back each
rejected one, and stops when the decoder accepts. It then mutates the result. It needs no description of any type, and
runs 16 targets in 2 s. A counting allocator measures each decode.

## Results

No decoder panicked or exceeded the allocation bound. The guess that a large length prefix would reserve memory was wrong:
postcard gives no size hint for a sequence that is longer than the remaining input. The faults were one step later, in the
code that first uses a decoded snapshot:

| Input | Effect | Now |
| --- | --- | --- |
| An offer whose range is inverted | The worker panicked in the coverage map | The offer is ignored |
| A chunk with an empty key | The engine stored it, and stopped the process when it read it back | The pull is abandoned |
| A chunk with a key outside the pulled range (found by reading, confirmed by a script) | Another region's replica returned that row | The pull is abandoned |

After these fixes, libFuzzer ran 9.2 million inputs in 601 s on one core, without a sanitizer, and found nothing. It covered
12,575 edges, and that number was still rising slowly.

## Memory of a request

Memory was linear in the input, but with a large factor. One message of 16 MiB with empty list elements took a store to a peak
of 316 MB (`MultiGet`), 574 MB (`Direct`) or 1,852 MB (`Batch`). A limit on each list does not help, since a batch holds any number
of lists, and prost has no hook for one. Both decoders now read from an input that counts the reads other than those of byte
strings, and ends at a limit. That needs no description of any type. The peaks are now 74, 125 and 177 MB.

## What remains

- A placement member trusts a well-formed image chunk. By reading, an empty page makes it panic, and a page ID sizes a vector.
  The target for those chunks therefore only decodes them.
