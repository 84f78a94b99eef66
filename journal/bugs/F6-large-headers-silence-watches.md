# Large tracing headers silenced all watches of a type

**Found by** a model tester of the Kubernetes clients.

**Symptom.** After one watch with over 16 KiB of `baggage` and `tracestate`, every later watch of the type on that API server got HTTP 200 and nothing else.

**Cause.** The gateway announced a header limit of 16 KiB. grpc-go enforces it in the client with `Internal`, which clientv3 retries forever, with
the metadata of the first watch of the shared stream.

**Fix.** Headers have no limit. The HPACK decoder takes a block frame by frame, and skips a string above 16 KiB without storing it. Such a
string exceeds the 4 KiB table under any Huffman coding, so its exact size does not matter. A connection buffers at most one incomplete string.

**Rejected.** A higher limit only moves the trigger. A refusal in the gateway ends the stream, and with it the watches of other users that have joined it.

**Cost.** Not measured. Decoding takes one more call for each literal. A skipped string is not checked for invalid Huffman codes.

**Tests.** `TestCallsWithLargeHeadersSucceed` fails without the fix. `FuzzHeaderDecoder` now compares fragmented blocks with `hpack.Decoder`, and
`TestLongIndexedLiteralIsNotBufferedAndEmptiesTheTable` replaces the two cases that demanded the limit.
