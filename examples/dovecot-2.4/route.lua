-- Asks the local emberfs node for the primary of a user's volume. From lua_settings:
--
--   EMBERFS_LOCATE   the URL that locates the directory of homes
--   EMBERFS_NODE     this server's node
--   EMBERFS_HOSTS    a file with each node's Dovecot, as NODE=ADDRESS. All use the same ports.

-- A home's path within that directory. It must agree with mail_home.
local HOME = "%{user | md5 | hexlify | substr(0, 1)}/%{user}"

local settings, client

function script_init(given)
  settings = given
  return 0
end

function auth_passdb_get_cache_key()
  return "%{user}\t%{real_local_port}"
end

local function primary(home)
  client = client or dovecot.http.client { request_timeout = "1s", request_max_attempts = 1 }
  local name = home:gsub("%W", function(c) return ("%%%02X"):format(c:byte()) end)
  local response = client:request { url = settings.EMBERFS_LOCATE .. name, method = "GET" }:submit()
  return response:status() == 200 and response:payload():match('"primary":(%d+)')
end

local function address(node)
  for line in io.lines(settings.EMBERFS_HOSTS) do
    local host = line:match("^%s*" .. node .. "%s*=%s*(%S+)")
    if host then return host end
  end
end

-- A user whom it cannot place is served here. So is a connection that another server has passed on:
-- in a move, two nodes can each name the other, and a delivery would go back and forth until it bounced.
function auth_passdb_lookup(request)
  local was_passed_on = request:var_expand("%{remote_ip} %{remote_port}")
    ~= request:var_expand("%{real_remote_ip} %{real_remote_port}")
  local node = not was_passed_on and primary(request:var_expand(HOME))
  local elsewhere = node and node ~= settings.EMBERFS_NODE
  local host = elsewhere and address(node)
  local port = request:var_expand("%{real_local_port}")
  -- The servers talk to each other in the clear, so a client that came by IMAPS goes on by IMAP.
  local fields = host and { proxy = "y", host = host, port = ({ ["993"] = "143", ["995"] = "110" })[port] or port }
  if not fields then return dovecot.auth.PASSDB_RESULT_NEXT end
  fields.noauthenticate = "y"
  return dovecot.auth.PASSDB_RESULT_OK, fields
end
