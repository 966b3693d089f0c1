"""An ext4 on a thin-provisioned volume (a sparse file on a tmpfs), which needs root. When the pool is full, a sync fails."""

import shutil


class ThinDisk:
    def __init__(self, site):
        self.site, self.pool, self.path = site, site.dir / "pool", site.dir / "disk"

    def __enter__(self):
        self.pool.mkdir(), self.path.mkdir()
        run, image = self.site.run, self.pool / "image"
        run("mount", "-t", "tmpfs", "-o", "size=200m", "kahn-test", self.pool)
        run("truncate", "-s", "128M", image)
        run("mkfs.ext4", "-q", "-b", 4096, "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
        # The journal and the tables have their room, so only files' data can fail.
        run("fallocate", "-l", "32M", image)
        run("mount", "-o", "loop", image, self.path)
        return self

    def __exit__(self, *_):
        self.site.kill(*self.site.children)
        self.site.run("umount", self.path, check=False)
        self.site.run("umount", "-l", self.pool, check=False)

    def fill_pool(self):
        """It leaves room for labels and directories, wherever they are put."""
        taken = shutil.disk_usage(self.pool).free - (1 << 20)
        self.site.run("fallocate", "-l", taken, self.pool / "others")

    def free_pool(self):
        (self.pool / "others").unlink(missing_ok=True)

    def remount(self):
        """A clean one, as at a reboot."""
        self.site.run("umount", self.path)
        self.site.run("mount", "-o", "loop", self.pool / "image", self.path)
