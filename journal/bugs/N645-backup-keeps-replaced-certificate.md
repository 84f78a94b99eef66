# N645: a continuous backup stalls for two minutes after the CA is replaced

**Found by** a model tester, at 9a66f75a. **State:** fixed.

- **How it showed** (`backup-keeps-replaced-certificate.py`): the CA is replaced as `docs/deployment.md` describes, while a continuous backup runs. After the nodes' restarts,
  it saved no segment and logged nothing for about two minutes, and then continued without a gap. With restarts alone, its lag was 1 s.
- **Promise:** the lag is normally 1 to 2 s, and renewed certificates apply without a restart. The procedure does not say to restart the backup.
- **Cause:** `connectionFlags.loadTLSConfig` reads the files once for each client, and a failed handshake is retried for `etcdclient.OutageTimeout`.
  By reading, `restore --follow` has the same delay, as does any reconnection after the loaded certificate has expired. `import` never reads the files again.
- **Fix:** the client of a kshard cluster reads the files for each handshake, unless one is a pipe. The client of an import's etcd still reads them once.
- **Cost:** none.
- **Test:** `TestCallUsesAnAuthorityThatAppearsWhileItRetries`.
