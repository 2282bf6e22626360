-- Asks the local emberfs node who leads a user's volume. From import_environment:
--
--   EMBERFS_LOCATE   the URL that locates the directory of homes
--   EMBERFS_NODE     this server's node
--   EMBERFS_HOSTS    each node's Dovecot, as 1=ADDRESS,2=ADDRESS,... All use the same ports.

local client

local function primary(user)
  client = client or dovecot.http.client { timeout = 1000, max_attempts = 1 }
  local name = user:gsub("%W", function(c) return ("%%%02X"):format(c:byte()) end)
  local response = client:request { url = os.getenv("EMBERFS_LOCATE") .. name, method = "GET" }:submit()
  return response:status() == 200 and response:payload():match('"primary":(%d+)')
end

-- A user whom it cannot place is served here.
function auth_passdb_lookup(request)
  local node = primary(request.user)
  local elsewhere = node and node ~= os.getenv("EMBERFS_NODE")
  local host = elsewhere and ("," .. os.getenv("EMBERFS_HOSTS")):match("," .. node .. "=([^,]+)")
  local fields = host and ("proxy=y host=%s port=%s"):format(host, request:var_expand("%{real_lport}"))
  return dovecot.auth.PASSDB_RESULT_NEXT, fields or ""
end
