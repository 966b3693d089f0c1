"""What the scripts about an operator's work take from the harness."""

import datetime
import hashlib
import hmac
import http.client
import http.server
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.ports import free_port
from _harness.processes import KEY, SECRET
from _harness.proxy import Proxy
from _harness.s3_proxy import S3Proxy
from _harness.site import KAHN
from _harness.stores import Stores as Site
from _harness.verdicts import verdict
from _harness.waits import until
