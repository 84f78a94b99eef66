# Pipelined creates each waited for their own sequencer read

**Found by** a model tester of watches, as a lead.

**Symptom.** Of 20,000 pipelined creates without a start revision, beside writes of 100 KiB, 3,011 had started after 21 s.

**Cause.** Creates are answered in order, and each started its read only after the previous one had finished.

**Fix.** A read serves every create that had arrived before it started.

**Cost.** None measured.

**Test.** `TestQueuedCreatesShareOneFreshSequencerRead`.
