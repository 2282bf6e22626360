-- Asks the local emberfs node who leads a user's volume. From import_environment:
--
--   EMBERFS_LOCATE   the URL that locates the directory of homes
--   EMBERFS_HOME     a home's path within that directory, with Dovecot's variables [default: %u]
--   EMBERFS_NODE     this server's node
--   EMBERFS_HOSTS    each node's Dovecot, as 1=ADDRESS,2=ADDRESS,... All use the same ports.

local client

local function primary(home)
  client = client or dovecot.http.client { timeout = 1000, max_attempts = 1 }
  local name = home:gsub("%W", function(c) return ("%%%02X"):format(c:byte()) end)
  local response = client:request { url = os.getenv("EMBERFS_LOCATE") .. name, method = "GET" }:submit()
  return response:status() == 200 and response:payload():match('"primary":(%d+)')
end

-- A user whom it cannot place is served here.
function auth_passdb_lookup(request)
  local node = primary(request:var_expand(os.getenv("EMBERFS_HOME") or "%u"))
  local elsewhere = node and node ~= os.getenv("EMBERFS_NODE")
  local host = elsewhere and ("," .. os.getenv("EMBERFS_HOSTS")):match("," .. node .. "=([^,]+)")
  local port = request:var_expand("%{real_lport}")
  -- The servers talk to each other in the clear, so a client that came by IMAPS goes on by IMAP.
  local fields = host and ("proxy=y host=%s port=%s"):format(host, port == "993" and "143" or port)
  return dovecot.auth.PASSDB_RESULT_NEXT, fields or ""
end
