# Inputs are checked whole

**Problem.** Text was judged by its first 4 KiB, stamps were trusted on all but three file systems, and old jobs had only a sample's checksum. Each had a failing test.

- **Text.** Any zero byte refuses the file, unless `encoding = "bytes"`. Asking for UTF-8 lost, since real logs have Latin-1 and stray bytes.
  Checking each line as it is read lost too: the first line of East Asian UTF-16LE has no zero, and would be saved. So the submission's survey reads the file a second time, and running jobs are not affected.
- **Stamps** are trusted on six listed file systems. That puts every container on the path for tmpfs, where each process read the whole
  file as it opened. A worker's processes now share that read. Only sums that matched are kept, and every read is still compared with them.
- **No sums.** A file of over 4 MiB fails at `start`, and a mend sums it. `--accept-new-build` cannot, since sums are part of the stored network.
  The check is not in `open`, which the mend itself calls. Recordings need none: those without sums are of a version that only `--afresh` carries on, and that sums them.
