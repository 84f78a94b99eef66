# N681: one error of a KMS plugin ends all watchers of a change

**Found by** a model review of the design (lead 9). **State:** fixed.

- **Cause:** the shared object cached the error of its decryption or conversion.
- **Fix:** it keeps only a success. A caller takes an error only from an attempt that started during its call.
- **Test:** `TestTransientDecryptionErrorIsNotShared`.
