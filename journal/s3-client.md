# The S3 client against S3's API

The client was written against SeaweedFS. After E6 and E16 to E19, a model developer compared each call with the documented behaviour of S3.
The tests use `objectstore/s3test` and SeaweedFS. Nothing ran against Amazon's service, and `credentials=iam` was not run.

| S3 | The client did | It now does |
|---|---|---|
| A directory bucket lists in no order, and has no `start-after` | Relied on both (E6) | Sorts and filters |
| Any call may fail with a 5xx status, `SlowDown` or a broken connection | Five attempts in 2 s (E16) | Repeats it for 2 minutes |
| A completion may take minutes | Closed the connection after 30 s (E17) | Waits for 10 minutes |
| A repeated completion answers `NoSuchUpload` | Failed, although the object existed (E17) | Reads the object, and compares it with the parts' hashes |
| A concurrent conditional write answers 409 | Failed | Repeats it |
| An absent key answers 403 without the permission to list the whole bucket | Failed (E18, E19) | Lists that key. If that is denied too, a write is conditional. |
| The abort of an upload that has ended answers `NoSuchUpload` | Failed the pruning | Accepts it |
| A batch of deletes can fail for single keys | Failed | Repeats the batch |
| A proxy may ignore `Range` | Appended the whole object | Compares the length and the ETag |
| A directory bucket does not support MD5, and Object Lock needs it | Sent only MD5 | Signs the SHA-256 of each body, and adds MD5 except for a directory bucket |
| A session token expires | Retried the same token forever | Fetches new credentials, or exits if they are the environment's |

The multipart upload is now the client's own, on the library's single calls. The library's version takes a stream, so a failed part cannot be repeated from outside, and it hides the upload's ID.

Versioned buckets and the uploads of a killed single backup need lifecycle rules. Deleting versions would defeat the reason for which an operator turns them on.
